# A destination that never ran overwrote a flushed write

Promises B1, G2 and O5. A separate model run that tested guests found it, with a real QEMU.

A migration was called off after all the memory had been sent, and the source wrote on. The destination's gateway reloaded, found an old write in that QEMU's ring, and took the volume for it.

[The cause, the fix and its cost](stopped-qemu-writes.md) are shared. The test is `a_destination_that_never_ran_neither_takes_the_volume_nor_writes`.
