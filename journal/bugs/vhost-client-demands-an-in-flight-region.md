# Our vhost-user client could not open QEMU's storage daemon

Found by the test suite. [The fix for stopped guests](stopped-qemu-writes.md) had caused it, and no release has it.

**How it showed, and the cause.** `scripts/bench-roofline` failed with "inactive protocol operation". The client asked every device for an in-flight region, which that one does not offer.

**The fix.** It asks only if the device offers one, at no cost.

**Test.** `scripts/check-benchmarks roofline`.
