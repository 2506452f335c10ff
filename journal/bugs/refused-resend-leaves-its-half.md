# A snapshot held half of a write whose pieces had all been refused

Promise S1. A review found it by reading, and reproduced it with a lane and scripted primaries.

**How it showed.** One half of a vhost-user write took effect, and its stream ended before the gateway had heard so. The drives were full by then, and refused both the other half and the resend. A snapshot was taken, and became
ready with the one half. The guest's write succeeded later, in the next layer.

**The cause.** A write [stays staged and pins its layer](given-up-write-leaves-its-half.md) if some piece has taken effect. A refusal was taken to mean that this piece had not. The design said that a resend cannot be refused,
but that is true only of a write that has been acknowledged.

**The fix.** A piece remembers that it was sent on an earlier stream. If it is then refused, its write counts as half done.

**Test.** `whole_writes::a_write_may_be_half_done_although_all_its_pieces_are_refused` catches `refused-repeat-never-landed`. It has both whole blocks and a patch, which is resent in another way.

**The cost.** A snapshot may wait for space on account of a write of which nothing had landed.

**Review.** A reviewing model read the fix, and found no way to break it.
