# `trust-survivor` took back saved writes

[An earlier fix](last-write-rots-on-two.md#what-is-left) left it, and a directed run of the simulator showed it.

**How it showed.** A saved last write rotted with its seal on two drives, and its data rotted on the third. The group waited. After `trust-survivor` the block read as older data, and so would the third's other unsettled writes, intact or not.

**The cause.** Trust says that a drive is no old image. It was also taken to say that what the drive had dropped was never saved, which no operator can know.

**The fix.** If the trusted copy doubts the next write because its seal is damaged, the group keeps the longer history (`doubt::keeps_damaged_writes`). Intact writes stay, and damaged ones read as errors.

To keep only the writes before the first damaged one would still serve older data for the rest. To apply the rule to every doubt would turn release 2's torn writes, which are common and never saved, into lost blocks.

**The cost.** If such a damaged write was in fact unsaved, the block beneath it reads as an error. That takes damage to the last writes on every drive that has them.

**What is left.** Before `upgrade finish`, no message says that a doubt comes of damage, so the old outcome stands. It does too if the trusted drive is no voter and the longer history is a witness's.

**The tests** are the simulator's `a_trusted_survivor_does_not_take_back_a_write_that_it_doubts`, and `trust_in_a_copy_whose_seal_has_rotted…`. The planted bug is `trust-takes-back-doubted-writes`.

Release 4 has [later verdicts](../verdicts-on-the-known-losses.md) on some of what is left here.
