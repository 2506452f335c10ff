# A witness that had limped stayed on probation for ever

**How it showed.** In the simulator, a cluster of three drives never became healthy. One member was both a witness and on probation, long after it had stopped limping.

**The cause.** An excused witness [stays until another can take its place](witness-is-let-go-before-there-is-another.md), and there was no other. A copy on probation is not counted.
But it ends its probation only by keeping up while writes do not wait for it, and they wait for a witness.

**The fix.** A witness on probation is counted once it is whole. It is then dropped like any excused copy, and its probation begins in earnest.

**Test.** `a_witness_on_probation_is_counted_once_it_is_whole` catches the planted bug `witness-stays-on-probation`.

**The cost.** One more change of config in that case.
