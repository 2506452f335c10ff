# Auditing claims, and not only their consequences

## The problem

The simulator judged only what guests saw and what the drives held in the end. A promise made too early shows there only if the
right faults follow within microseconds. Three things told us that this was not enough.

- The design that [counts the fastest two copies](commit-trade-offs.md) passed 3,000 seeds, though the model breaks it in twelve steps.
- A copy waits for its activation to be durable in two places, and the planted bug had to remove both before any seed failed.
- Several planted bugs hung on a few seeds, so a change to any core's timing could hide them.

## Options

| | |
|---|---|
| An ambush for each | Not tried for these. It finds the one interleaving that its author thought of, and speed work will bring others. |
| Ask the running stores what is durable | Not tried. It believes the code that is under test. |
| **Open what each drive would hold after the worst cut** | Believes only the simulated drive and recovery. |

`testing/sim/src/auditor` overhears messages. When a server says that a write or a fence is durable, that a version is settled, that an
epoch serves, or that it has activated one, the auditor drops every cached write from a private image of each drive concerned,
recovers it, and looks. It draws no dice and makes no event, so a seed's run is the same with and without it.

Opening drives is dear. Allowed one block read for each event and kind of claim, 96 `mixed` seeds took 64 s of CPU instead of 26. At one
block for twelve events, and with no activation checked twice, they took 27 s and still opened 38,000 images (the machine was busy).
So it is a sample: a rule that is broken once in a run can still slip by.

Fences and leases need no drive. No group may let in a claim below one that it has let in, or answer a read that was sent after
a later generation was let in.

## What it changed

`HOLDFAST_PLANT=NAME holdfast simulate --profile P --failures 8`, built with `--features holdfast-plant/enabled`:

| Planted bug | Seeds that failed, before | After | By |
|---|--:|--:|---|
| `fastest-two-are-enough` | 0 of 3,000, as a trial | 9 of 9 | the auditor |
| `serves-before-activation-is-durable` | none, alone | 9 of 11 | the auditor |
| `votes-before-activation-is-durable` | not planted alone | 8 of 82 | the auditor |
| `old-claim-accepted` | 8 of 837 | 13 of 196 | the order of claims |
| `reads-without-lease`, `takeover-skips-lease` | 8 of 496 | 12 of 147 | the order of claims |
| `damaged-authority-spreads-loss` | 4 of 1,100 | 10 of 238 | an aimed ambush |
| `understudy-needs-no-second` | 8 of 1,300 | 10 of 671 | an aimed ambush |

The first of these also raises `settled` early, which the trial did not. So we put the trial's own reporting back for one run, and
38 of 40 `mixed` seeds failed.

The aimed ambushes try each candidate block on a private image, and rot one whose loss costs data but lets the drive start.
The thinnest margins left are the last row, `pull-overwrites-live-write` (8 of 556) and `settled-before-sync` (8 of 522). At those
rates about twenty of the suite's seeds catch each.

## Not audited

Drives that were ever harmed in the run, claims from a config that has since been replaced, writes of zeros on their own, "held", and
the gateway's own flushes. Histories still judge all of those. `holdfast simulate --seeds 500000..503682`
checked 1.2 million images, and refuted no claim of the shipped code.
