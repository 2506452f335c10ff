# A dead drive emptied the trash of a half-empty cluster

Found by a separate model run that tested the commands.

A rebuild took a drive to 88%. Overwritten blocks, which come back by themselves, took it past 92% for a moment, and the trash was purged. [The same fix and test](idle-tenant-loses-its-trash.md) end this.
