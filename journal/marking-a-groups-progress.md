# Marking a group's progress

A design with a model, `testing/model/src/marks.rs`. **It is not built.**

A separate model run that tested the store put two of three drives back to images taken since their last start, and cut the gateway's power. They served 2,048 flushed blocks as older data, and went on after the intact third had returned.
Only a running gateway's receipt shows that today.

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

## How to build it

- `CopyReport` gains the primary's saved version, with the group's `origin` and `history_from`. A mark from before an accepted loss is void.
- A drive that has gone back has restarted. It hears the managers before it is recovered, and takes the highest mark for each of its groups from those that answer. That costs nothing in a failover.
- It gives that mark with its vote. Peering then treats the highest as it treats a gateway's receipt, by lineage and not only by order. Unlike `behind` today, that stall must end by itself when a holder returns, since nothing has been served.
- A group that stops by rule 3 has two histories. `accept-loss --discard-newer` already keeps the one that it served. The way back is an open vote with `behind` set to the returned drive's write, which that drive wins. It must say that it gives up all writes since.
- A gateway keeps its receipts in shared memory, so that a reload keeps them, and reports them when it detaches.

## The windows that remain

- Writes of about the last 3 s, or since the managers last ran, if the gateway dies and every drive that answers goes back to within that time.
- If the third then returns, the writes that it had saved but not yet recorded as settled. It holds what it would hold if the other two had never had them.
