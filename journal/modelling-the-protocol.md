# Modelling the protocol

## The problem

The group protocol is our own. Its promises are in memory, its rounds are chosen without etcd, and a copy keeps its vote
in the middle of a sync. Each is argued in docs/design/protocol.md, and arguments of that kind have been wrong before.

## Making it small enough

The first model had every message as a step of its own kind, proposals that could land at any time, and cuts of any set of
copies. One write, one peering, one swap and one cut already made 297,653 states, and two peerings did not finish in 30 s.
Three things brought two peerings down to a few million:

- Proposals take effect at once, except in one search that is about them, and a cut hits one copy or all (70,269 states for
  the smallest search).
- Once no cut is left the disk is forgotten, and once no peering is left, cuts and swaps are. They could only stop things,
  as silence does.
- A message and its answer are one step. One from a dead primary needs no step, since it could have come before the death.

| Search (`testing/model/tests/protocol.rs`) | States |
|---|--:|
| Two writes | 3,002,160 |
| A drive returns empty or old | 1,978,054 |
| Two cuts, a bad drive, and a guest that dies | 204,278 |
| A new group | 778,848 |
| A copy joins, with a bad drive | 4,069,023 |
| A copy joins, with delayed proposals | 1,569,627 |
| Three peerings | 1,176,898 |

With the sixteen searches that each lack a rule, that is about two core-minutes. Two searches with two writes, three
peerings and a bad drive together were stopped after five minutes on four threads each, with no verdict.

## What it found

Both of these were first suspected while reading the protocol to write the model, and it then confirmed them.

- **One voter is not enough to keep.** A lone unbroken voter could swap its silent partner for a recruit. A power cut before
  the recruit activated left one vote, and a healthy copy that no longer counted: an operator would have had to accept a loss
  that never happened. The model finds it within 5,100 states. A proposal now keeps two copies that already vote.
- **Equal standings are not equal copies.** A copy that is cut in the middle of a sync keeps its old head with some of the
  authority's blocks. So the sync may never be skipped, however tempting that is for a fast failover.

It found nothing else. The same reading also raised points that the model cannot see, and the code follows them: answers
must name the primary's incarnation too, since rounds can repeat; fences are synced exactly; and a gateway's `saved` must be
compared with where earlier epochs ended, not with the head.

## What we got wrong

We expected every rule to fail quickly on its own. Five did not fail at the first bounds. With only three copies any two
counted sets overlap, so compare-and-swap, the joiner's withheld vote and closing an open vote matter only together with a
drive that goes back in time. Fetching the record at a start matters only over three peerings. And choosing by `activated`
before `head` seemed needless, because the gateway's resend hid the difference; it shows only when the guest dies too, and
the property had to be tightened from "no older value" to "no change without a write".

The model has no damaged blocks, and that is where the protocol's worst bug was:
[the simulator found it](bugs-found-by-simulation.md).
