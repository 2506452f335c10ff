//! Why a client may not have a volume, in the words that gateways, managers and commands all use.
//!
//! Invariant: each names its remedy. They follow the volume's name and a colon.

use crate::AttachmentId;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, thiserror::Error)]
pub enum Refusal {
    #[error(
        "its last migration is still open. Quit that migration's source, or its destination if it failed. Or \
         say where the guest is with `--from ID`; `holdfast volume show` lists the ids"
    )]
    MigrationIsOpen,
    #[error(
        "a guest that has lost it may still be running, and could be the one to migrate here. Stop that \
         guest, or run `holdfast volume release {0}` if it has gone. In a migration between two hosts, you can \
         instead say where the right one is with `--from ID`"
    )]
    Deposed(AttachmentId),
    #[error(
        "a gateway has not started since the upgrade, so a guest that has lost this volume may be running there. \
         `holdfast status` names it. Upgrade it, or run `holdfast gateway remove NAME` if its host has gone. In a \
         migration between two hosts, you can instead say where the right guest is with `--from ID`"
    )]
    NotUpgraded,
    #[error(
        "attachment {0} does not hold it, so no guest may migrate from there. `holdfast volume show` has \
         the holder's id"
    )]
    NotTheHolder(AttachmentId),
    #[error(
        "it is in use by another guest. Stop that one first, or give a tool a snapshot. If that one \
         is this guest's own destination, start the source first. If this is a \
         migration's destination that connects over TCP, or that its gateway cannot see, add `--from ID`. \
         If the other guest has gone, run `holdfast volume release ID`"
    )]
    InUse,
    #[error(
        "a client over TCP has it open, or left without a goodbye and may return. If it has gone, run \
         `holdfast volume release {0}`"
    )]
    RemoteClient(AttachmentId),
    #[error("this client must give its full name. Use the one that `holdfast volume uri` prints")]
    BareName,
    #[error("it is being detached. Try again when that has finished")]
    Leaving,
    #[error(
        "the attachment that this client had has ended, so what it remembers of the disk may be out of \
         date. Restart it with what `holdfast volume uri` or `qemu-args` prints now"
    )]
    Ended,
    #[error(
        "this host does not offer it, or has ceased to. `holdfast volume show` says where it is, and \
         `holdfast volume uri` offers it here"
    )]
    NotOffered,
    #[error(
        "the migration to this host was called off. Its source's gateway does that while two virtual machines \
         there have had the disk, as after a migration within that host, or while a QEMU there is older than a loss \
         of the gateway's shared memory, which its log then names. Quit the old one, and try again"
    )]
    CalledOff,
    #[error(
        "it is in use by a guest that is to migrate here, and this client is not that guest's destination, which \
         is a QEMU with `-incoming` and this disk on its command line. Give a tool a snapshot"
    )]
    NotTheDestination,
    #[error("`holdfast volume export` is copying it. Wait for that, or interrupt it")]
    BeingCopied,
    #[error(
        "another virtual machine on this host has it open. Stop that one first, or give this one a clone. \
         A migration's destination needs `-incoming`, and this disk on its command line"
    )]
    SecondGuest,
    #[error(
        "another client has it open, and one of the two comes over TCP or is hidden from the gateway. Stop the \
         other, or give this one a snapshot or a clone. If the other's machine has died, try again in 30 seconds"
    )]
    Connected,
    #[error(
        "this guest was saved or is migrating, and knows its disk only by a name, which may have been another's. \
         Check that this is its disk, and give it what `holdfast volume qemu-args` or `libvirt-xml` prints now, \
         as with `virsh managedsave-edit`. For a migration from another host, add `--from ID` to the offer instead"
    )]
    ArrivesByName,
    #[error("the gateway cannot tell or record who the client is. See its log, and connect again")]
    Unidentified,
}
