# The upgrade forgot a guest that release 1 had barred

Promise O2. A separate model run that tested upgrades found it. That guest migrated without `--from`, and read its successor's data.

**The cause.** Release 1 noted a barred guest as having hung up, which was converted to `Closed`.

**The fix.** Such a note becomes `Lost` if the ledger bars its guest from that name, or from every volume. A note that release 2 has already converted stays as it is. It costs nothing.

**The test** is `a_guest_that_release_1_barred_has_lost_its_disk`.
