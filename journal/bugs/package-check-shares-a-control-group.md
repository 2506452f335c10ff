# The package's check failed now and then

This was a bug of `scripts/check-package`.

**How it showed.** On a busy machine, etcd did not start in one of the containers, with systemd's status `219/CGROUP`.

**The cause.** All five containers ran in one control group, and three of them have services of the same names. We infer that one systemd removed the group of
such a service just as another was about to enter it. The logs show that each saw processes there that it could not kill.

**The fix.** Each container has a control group of its own. Nothing that the script checks has changed. It failed in one run of one before, and passed in one of one after.
