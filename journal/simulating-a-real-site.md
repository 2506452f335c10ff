# Making the simulator more like a real site

21,513 fresh seeds passed while a dozen ways to lose saved data were present. The simulator's guests rewrote the same few blocks, its catch-ups took
milliseconds and its outages were short. And its excuse for a lost block covered any group with one harmed drive and one other voter.

## What seeds draw now

A quarter of the seeds of the stormy profiles have hardships, which [the simulator's page](../testing/sim/README.md) lists. They are drawn together,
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

## A second narrowing

| | Before | Now |
|---|---|---|
| A block stays lost | Two harmed drives of the group | The same, and at some time no unharmed voter |
| `accept-loss` is needed | Two harmed drives | Three, or two that were saving without a witness |
| An error in an exposed group | Any block, until the calm ends | Once the cluster is healthy, only a block that turns out to be lost |
| An error after a loss | Allowed in a snapshot of a rewritten block, and again in each later storm | In neither, unless a drive is harmed again |
| A harmed drive goes offline | For any reason | The drive's counters must show the failed write, flush or read that it names. A wiped drive or an old image may not fail at all. |
| ENOSPC on full drives | Any request, and any trim once any volume had a snapshot or its group was exposed | No read or flush, and a trim only over a snapshot of its own volume, a parent or an accepted loss |

A drive that names an error which it really had needs no excuse. So `drive-failed` now counts only drives that blame damage to their own records. That left
room under its cap, which is unchanged, to put paging back beside damage.

Seeds with hardships now also have an operator who obeys `status` at once, and commands that race. The `attrition` profile destroys drives in the
middle of a storm, where `disaster` strikes a cluster at rest and the plots strike at chosen steps. Its first 400 seeds found
[advice to overwrite a good block](bugs/status-says-to-overwrite-before-asking.md), and the next found
[advice to accept a needless loss](bugs/status-advises-a-loss-before-hearing-every-drive.md).

The search of every drive made one new exception. A drive that was dark when its copy was moved away erased that copy on its return, whatever had
happened since. If three of that group's drives had been harmed meanwhile, it may have been the last to hold a block. We met that once in 1,500 seeds of `attrition`.
That has [since been fixed](bugs/let-go-drive-erases-the-last-copy.md), and the exception is gone.

## With each fix taken out

We switched on the planted bug of each fix for the loss of a last copy, and ran the simulator. At first it noticed only two of nine, in some 250 seeds for each. One plot had been
blunted by a later fix, which lets a successor keep a write that no epoch has gone on without. Its survivor now goes on without that write. Most of the rest needed a story of
their own, which is the `lastcopies` profile.

| The planted bug | Caught by | How |
|---|---|---|
| `joiner-is-sent-unsaved-writes` | `succession` | A guest gets an error without cause. |
| `standby-takes-no-delta` | `twolost` | The group is not restored. |
| `whole-copy-taken-for-unfinished` | `succession` | A block is lost. That bug opens the whole gate for erasures, so this does not show its own story. |
| `old-copy-erased-unasked`, `repair-asks-only-the-awaited`, `replaced-witness-erases` | `lastcopies` | A block is lost that a drive held. |
| `old-image-blocks-succession` | `lastcopies` | A guest is never answered. |
| `excused-witness-goes-at-once` | `lastcopies` | The group is left without a witness. |
| `mark-of-loss-ignored`, `proof-of-loss-stops-one-stream` | `lastcopies` | A guest reads old data. |
| `sync-ends-before-skipped-writes` | `lastcopies`, in 6 of its plot's first 10 seeds | The copies differ. |
| `read-takes-any-repaired-block` | `lastcopies`, in 5 of 10 | A guest reads old data. |
| `marker-replaces-a-proven-block` | `lastcopies`, in 9 of 10 | A block is lost. |

The last three were missed in some 250 seeds each, until each had a plot. Chance does not find them, because each needs a coincidence. A catch-up must end while the primary
has a write that is then undone. One read must meet damage in two layers. And an old copy must have lost power within a second of a write.

## Failures that were the simulator's own

| What failed | Why | Now |
|---|---|---|
| A call was refused (`loss`) | The last copy's drive went offline between `status` and `trust-survivor`. | That refusal is allowed if a drive of that group has failed since, and a new status no longer gives the advice. |
| The managers do not answer (`lostmap`) | A forced detach waited 2 s by a clock that ran fast, and the story wanted 2 s of true time. | It is timed by the clock of the manager that answered. |
| A refused volume harms its groups (`churn`) | Timers that were ten times too short dropped a copy for one straggling write. | With such timers and drives, the step is repeated with the shipped timers, and must then pass. |

Our first answers to these three were wider than their causes. [The review](review.md#checks-of-the-simulator-that-had-been-loosened) says how.

## Errors during a storm

Any block of an exposed group used to be allowed an error until the cluster was healthy. Now the auditor overhears each answer in which a primary calls a block lost, and opens
the drives in that instant (`auditor/errors.rs`). The run fails if a drive that writes wait for has that very write, or if an unharmed counted copy has the block at all. A guest may get an
error only for a block that has passed this test.

An unharmed drive that had called a write durable was also excused for lacking it, if its group was exposed. No seed needed that excuse, and it is gone.

## Drives that come and go

Random storms seldom harm three drives of one group, so they say little about which drives are erased meanwhile. The `erasures` profile always does. Its drives go dark and return in any order,
and in the middle every counted copy loses every block. Any block that some other drive then had must be repaired. The profile and the plot `drive-that-was-let-go-returns`
were written to attack [the first fix for such drives](bugs/let-go-drive-erases-the-last-copy.md), which lost blocks in 7 of 1,900 of the profile's seeds.

It also found a mistake of the simulator. Etcd was lost a tenth of a second after all copies of a catalog, while `status` still said to wait. The calm now waits until the catalog has been saved again, and fails if it never is.

## What is not done

- During a storm, a block may give an error although a drive that writes do not wait for has it. Such a drive may be dark, and only the calm shows that it was asked.
- When a drive says that both copies of a record are damaged, we check only that some of its blocks were spoiled, and not which.
