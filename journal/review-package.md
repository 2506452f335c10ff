# A hostile review of the package

The question was whether installing, upgrading or removing the Debian package can lose data or expose a key.

**What was read.** The four units, the maintainer scripts as they are built, the hook for libvirt, the three guides that `scripts/check-package` follows, and the code that makes files and directories for keys,
sockets and unflushed writes.

**What broke.**

- The server's unit waits for the network and not for drives, and a drive that appeared later was never opened. That is mended in the server, and `scripts/check-package` now tries it.
- [Removing the package kept libvirt from starting any guest](bugs/hook-outlives-its-package.md).
- The guide to upgrading went on to install the package everywhere although its formats differed. It now stops there.

**What held.**

- No maintainer script starts, stops or restarts anything. A purge leaves the drives, etcd's data, the keys and the lists of revocations alone.
- Another user can read no key, no state and no unflushed write, on a server or on a hypervisor. `scripts/check-package` now checks that. No unit may dump core.
- A directory for unflushed writes that another user has made first is refused.

**What was not tried.** The containers of `scripts/check-package` do not enforce `DeviceAllow`. So a server's exit for a late drive that systemd forbids was tried only with an `open` that was made to fail. No real libvirt took part.

**What is as designed.** All services run as one user, so a gateway that shares a machine with a manager could read its keys. Removing the package leaves its processes running.
