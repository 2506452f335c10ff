# Making the simulator more like a real site

21,513 fresh seeds passed while a dozen ways to lose saved data were present. The simulator's guests rewrote the same few blocks, its catch-ups took
milliseconds and its outages were short. And its excuse for a lost block covered any group with one harmed drive and one other voter.

## What seeds draw now

A quarter of the seeds of the stormy profiles have hardships, which [the simulator's page](../docs/design/simulator.md) lists. They are drawn together,
because the bugs need them together. They come from dice of their own, so the other seeds are as they were.

## The excuses

| | Before | Now |
|---|---|---|
| A block stays lost | Any exposed group | Only if two of that group's drives were harmed, and never if a drive that still exists held that very write when the harm was over |
| `accept-loss` is needed | Any exposed group | Only if two of its drives were harmed, or the story's operator distrusts a survivor |
| An error after a loss | Any block of the group, for ever | Not on a block that a guest has rewritten since |
| A block beneath an old copy's cut-off write | Lost for good | An error only until the survivor returns |
| A fence is forgotten | Any volume of a group that ever had a loss accepted | Only the volumes that existed then |

## What they found

Before the fixes for erasures, the search of every drive failed at once: a survivor returned with the only good copy of six blocks, and was erased. It passes now.
It also objected to an old image that had brought back a copy which was rightly erased long before. That was the check's mistake, and such a copy no longer counts.

1,526 fresh seeds that all had hardships found nothing. In one seed of the suite, the operator repeated an attach to a gateway whose first start waited for
stalled groups, and never did what status said. That was a known fault of the simulator, and the operator now does.

## What is not done

- No storm runs the balancer of a large cluster, which moves groups in circles in about one such seed of 300.
- Paging is still kept from seeds that spoil blocks. We tried it in a few, and `mixed_faults` failed. No seed of the 600 that we ran again
  failed, but harmed drives went offline in 5.3% of them, which is over that excuse's cap. We took it out, since we would not raise a cap. Without it the
  figure is 67 seeds of 1,500, where the test allows 81, so paging is at most a part of the cause.
- The operator still gives one command at a time.
- A harmed drive may still go offline for any reason, and a full drive may refuse a trim over a snapshot.
- A snapshot of a rewritten block may still give an error without failing the run.
