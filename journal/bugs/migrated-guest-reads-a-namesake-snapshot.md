# A migrated guest read another snapshot of the same name

Promises S4 and O2. A separate model run that tested guests found it.

A paused vhost-user guest's snapshot was deleted and taken again. libvirt's hook exported the new one on the destination, since the socket had only the name.

[The cause, the fix and the tests](restored-guest-takes-a-namesake.md) are shared.
