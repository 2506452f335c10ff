# Marking a group's progress

A design with a model, `testing/model/src/marks.rs`. [The bugs that it ends](bugs/two-rolled-back-drives-overrule-the-late-third.md) have the tests and the cost.

A separate model run that tested the store put two of three drives back to images taken since their last start, and cut the gateway's power. They served 2,048 flushed blocks as older data, and went on after the intact third had returned.
Only a running gateway's receipt showed that.

## The rules

A group's **mark** is a version that it has saved, kept away from its drives.

1. It is of a write that every awaited drive has saved. A primary's head will not do, since an ordinary cut can take that back.
2. No epoch begins with a history that ends below it. The group waits for a drive that reaches it.
3. The group stops when a drive returns that has settled a write which it lacks, unless an operator had overruled that drive.

The model lets any drive go back any distance. It fails without each rule. It has one epoch before the cut, and no writes after it, so it says nothing of lineages or of the way back.

## Where to keep it

Harrowgate has 3,600 drives and 38,400 groups. A mark with its group takes about 16 bytes, so all take 0.6 MB. These figures are estimates.

| Option | Window | Cost |
|---|---|---|
| Each drive counts a start every 5 s | 5 s | 720 writes to etcd a second |
| A field in each group's record | 5 s | 7,680 changes a second, each of which pauses its group |
| One manager writes all marks to etcd, in 38 pages | 10 s | 4 writes and 60 kB a second. That is 220 MB of history an hour, and the map's version must not move with it. |
| Managers remember them from reports | 1 s | Nothing, but a cut of the site takes them |
| **The same, and each manager saves them in a file every 2 s** | 3 s | One write of 0.6 MB on each manager, and none to etcd |
| A group's standbys save them | 1 s | A message for each busy group. But three drives have no standby, and servers tend to be put back together. |

A mark is a lower bound that only rises, so it needs no consensus: any manager's is true, and a lost file only widens the window. A file also outlasts a rebuild of the map.
[An earlier entry](whose-drive-it-is.md#which-medium-it-is) rejected marks because they cannot close the window. They do shorten it from a server's whole uptime to seconds.

## What was built

- A drive's report has the saved version of each group that it leads, under the group's `origin` and `history_from`. So an accepted loss voids a mark with no rule for deleting one.
- A drive that has gone back has restarted. Every manager's answer to its claim has the marks of its groups, and so has its enrolment. That costs nothing in a failover.
- It gives the highest with its vote. A history that lacks it, by lineage, has too few votes. That stall ends by itself when a holder returns.
- A member that has settled a write which its group lacks reports that write, and a manager sets `behind`. If it returns while the group peers, the primary finds the same. `accept-loss --keep-old-data` was already the way back from `behind`.
- A reload hands the gateway's receipts on.

## Wrong guesses

- We meant to treat a mark like another drive's `settled`, in `exposes`. That would have stalled an old image which a witness can roll forward. The mark is tested against the history that the rolling ends in.
- What an epoch began with is not always saved. If a drive that it waited for is no longer counted, it can be undone until the epoch numbers an operation. It is marked only then.
- The design had receipts in shared memory for any successor. That is a store on every commit, and it takes away the only remedy for [a receipt that is too old to check](bugs/old-receipt-proves-nothing.md), which is a restart.

## The windows that remain

- Writes of about the last second, if their gateway ends or lets the volume go, and every drive that answers goes back to within that time. It is 3 s if the managers lose power too, and reaches back to when they last ran.
- If the third then returns, the writes that it had saved but not yet recorded as settled. It holds what it would hold if the other two had never had them.
- A drive takes marks only as it starts. So they do not catch servers that are put back together with their memory.
- A copy that has been rebuilt elsewhere before it returns is no member, and stops nothing.
