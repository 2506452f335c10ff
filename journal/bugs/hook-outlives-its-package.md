# Removing the package kept libvirt from starting any guest

**How it showed.** After `apt-get remove holdfast`, the hook in `/etc/libvirt/hooks/qemu.d` ended with status 127. libvirt starts no guest whose hook fails, whatever disks it has.

**The cause.** Debian keeps files under `/etc` until a package is purged, and the hook ran a program that had gone.

**The fix.** The hook does nothing if the program is not installed. It costs nothing.

**The test** is in `scripts/check-package`, which failed there before the fix.
