# A restored guest deposed a later guest of its volume

Promise O5. A separate model run that tested clients found it, with real QEMUs.

**How it showed.** A vhost-user guest was saved, and another was booted on its volume. The first was restored without libvirt, and wrote. The running guest got `EIO`.

**The cause.** Any QEMU with `-incoming` was taken for the running guest's destination.

**The fix.** A true source logs, or has stopped its rings, before its destination can start any. So a guest whose rings run unlogged has gone nowhere.
On its own host the newcomer is barred when its rings start. On another, the holder refuses the newcomer's first write.

**The cost.** If a vhost-user source is continued before its destination has written, it is now often the destination that gets `EIO`. [NBD shows nothing of the kind](guests-that-cannot-be-told-apart.md#what-is-left).

**Tests.** `a_guest_that_is_seen_to_stay_is_nobodys_source`, and with Linux `a_restored_guest_does_not_take_the_disk_of_one_that_runs`. The planted bug is `restored-guest-deposes-a-running-one`.
