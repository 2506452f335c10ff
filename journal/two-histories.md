# A group with two histories

The outside check's story `other-half` had drives that had been dark confirm a restored etcd. Groups then changed under both maps. The
rebuild took the route with the highest config for each, and so kept one history in some groups and the other in the rest. In one run 12
of 22 groups stalled with every drive intact, and copies were erased.

## Noticing it

A record already remembers its terms: the configs in which writes waited for each drive. If a later record has a term that covers an
earlier record's config, and the earlier one lacks that term, neither grew out of the other. This needs no new field. It cannot see terms
that have been forgotten, which a hash of each record's ancestors would, at the price of a new format.

## Choosing

| Option | Verdict |
|---|---|
| Take the history with the latest activation | Epochs of two histories cannot be compared, any more than their configs can. |
| Always refuse | A short live fork often gives a group two records, of which only one serves. That should need no operator. |
| Set a history aside if it provably saved nothing of its own, and otherwise refuse | Chosen. |
| Add a flag with which the operator names the winner, and let the losers catch up | Not built. A copy catches up from the last version that it knows to be settled, and two histories use the same versions for different writes. The losers would have to be erased first, and nothing yet orders that for a drive that stays a member. |

So the operator's way forward is coarse: whole drives are taken out, with their copies of other groups. Erasing single copies is the next
thing to build. None of this prevents the old map from being confirmed. Asking for two thirds of all copies would make that rarer, but a dark
rack and one dead server would then keep a cluster of three racks from starting.

## What was seen

`other-half --racks 4` made two histories in the sixth round of both seed 43 and seed 61. The rebuild refused, and named 12 and 14 of the 22
groups, with each half's drives on its own side. In the first run we stopped the half that had been dark, and a plain rebuild had all 22
groups serving. In the second we stopped the other half. That needed `--accept-missing`, and left 8 groups waiting for an operator to
trust their last copy. The story does not play this operator, so it still reports such a round as a failure of service, and rightly: the
old map should never have been confirmed.

## A copy from the middle of a change

A copy of etcd can have an intent whose change the original went on to finish and report. No drive need have heard of that last transaction,
so the copy is rightly confirmed, and the change takes effect again. In between, `snapshot show` denied a snapshot that had been taken.

Making every question wait for every intent would slow down `show` whenever a change is stuck. Only an intent that was already there when
the map was confirmed can have been reported as done, so questions wait only for those.

## What the `lostmap` profile still finds

With both changes, 2 of 1,360 seeds failed, and both fail without them too. An earlier build failed 6 of 2,000. None is excused. These
explanations come from reading traces, and none has been proved by a fix.

| Failure | Probable cause |
|---|---|
| The managers refuse the map to the end | The simulated operator stops once the map is called current, and does not return when a late drive or gateway exposes it. |
| The map is not rebuilt | A drive was wiped while etcd was empty. The nemesis learns of exposed groups from the managers' maps, so the operator never gave `--accept-missing`. |
| A claim is not durable | The auditor keeps the first record that it sees of each config, which can be from an etcd that was then given up. |
| A guest's volume was revoked | A gateway's start was numbered by an etcd that had lost the last starts before a cut. This one is the system's fault. |
| The cluster does not become healthy | In two seeds a server was still on probation for limping. A third has not been explained. |
