# Two disks got one serial number

A separate model run that tested operating a cluster found it, with `harrowgate-shop--db-data` and `harrowgate-shop--db-log`.

**The cause.** The default was the name's first 20 characters.

**The fix.** A volume that is given a longer name, by a creation or a rename, stores its first 11 characters and a hash of it all. Existing volumes keep theirs. A program that worked the serial out must now read it.
Snapshots' serials are still cut short, since nothing records them.

**The test** is `long_names_that_begin_alike_get_different_serial_numbers`.
