# A restored guest took another guest's disk

Promises O2, O5 and B1. A separate model run that tested hosts found it.

**How it showed.** A vhost-user guest was saved, its volume was deleted, and another guest booted on a new one of that name. Restored, the first passed for the second's migration.

**The cause.** vhost-user sockets, and libvirt's NBD settings, had only the volume's name. The note that binds a guest to its volume ends with its process.

**The fix.** Every printed setting holds a lasting id, and libvirt's hook resolves that. It has the form of an attachment's id with one half zero, which gateways already took for "any of this volume" or "of this snapshot".
Older settings cannot be made safe, so a holder or an export refuses a destination that gives a bare name. Live migration between hosts still works with them, since a deposed guest is listed under its name.
The sockets and the refusal wait for release 3 to be active, because a gateway that went back would lack those sockets.

**The cost.** A guest that was saved with older settings must be given new ones. A domain no longer follows its volume's name to a replacement. For a vhost-user disk, the hook lists volumes.

**What is left.** Older settings, restored without libvirt on a host that has an offer of a namesake, pass for that namesake's migration.

**Tests.** `migration::namesakes::` and `a_holder_admits_no_guest_that_arrives_by_a_bare_name`. The planted bug is `restored-guest-takes-a-namesake`.
