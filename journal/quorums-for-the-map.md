# Quorums for the map

## The problem

Twice the independent check had a guest read data that was older than its flushes. Both times some servers had been dark while the others
went on, and then only the dark ones were started. The first time they confirmed a restored etcd, and the second time `map rebuild`
believed them. Each was patched with a threshold of its own: "the silent drives must be few". That made the fault rarer and proved
nothing, because nothing stopped a few drives from going on by themselves. The simulator also saw a restored etcd give a gateway's lane a
start number that the groups had already passed (seed 3090003790 at d023cb1), so that a guest got errors.

All three have one cause. We had a rule for how many drives must *answer*, and none for how many must *know*.
[old-maps.md](../docs/design/old-maps.md#two-quorums) describes the rules that we have now. The thresholds below have since
[become plain majorities](bugs/two-of-six-servers-stop-all-writes.md).

## Options

Only the last was built. The others were rejected on paper.

| | Why not |
|---|---|
| Tell a quorum of every change before it takes effect | A failover would wait for a barrier on hundreds of drives, and has 30 ms in all. |
| Let a lone survivor recruit only a standby that the old record names, and wait for that standby at a start | Standbys share racks with the copies, so they are dark just when they are needed. And by calculation, one dark rack and 1% of dead drives would hold up over a hundred of 38,400 groups after an ordinary power cut. |
| Save the survivor's record in three other groups' catalogs first | In a small cluster no other group may be serving, so it would deadlock. |
| Have managers act only while they can hear many drives | They would go on for a second or two after the others went dark, which is when the changes are made. |
| Announce first, and then make the change | A copy of etcd from between the two steps would be confirmed, and would still count the old drives. |
| **Make the change, announce it, and only then serve; and only for changes that drop two drives** | Chosen. |

The limit to two drops is the same observation that lets Raft change one member at a time: any two of a group's three drives still share
one with the new set. So ordinary failovers, moves and rebuilds wait for nothing.

For the rebuild it is not enough that a quorum knows *that* something changed. It must learn *which* group did. We first thought of a
count of such changes, to compare with the sum over the records that were found. But a change that was never announced can make up for
one that is hidden. Instead an announcement comes with all the routes that a drive lacks, so one number on each drive says how fresh its
routes are.

For start numbers we considered a clock, which nothing else here trusts, and letting a lane that is fenced out ask for a higher number.
But such a lane cannot tell a lost history from a successor, and a paused old process would then fence out the new one.

## What went wrong

At first a read quorum could always lack one rack and a single drive. In a cluster of six drives that is one half, and whichever half had
one copy more was a read quorum. The other half was then no write quorum, and the independent check found it stalled with half of the
cluster running. `status` did not say why, either. The single drive is now allowed only to a majority of the drives.

The simulator then found an older hole. A transaction was repeated late, after etcd had been taken back and its revision had overtaken the lost
one. Its guards held in the old map, so it moved its writer's record beyond the lost changes, and the map was accepted without an attach that
had been reported as done. A writer's record now names its previous revision. A count of transactions in each version would be tidier, and would
let drives notice this too, but it changes every format that holds a version. One case is left: the late transaction lands on exactly the revision
of the writer's last lost change.

## What it costs

- A gateway's start, and a lone survivor's first write, wait for one more etcd transaction and one barrier on the fastest drives.
- A manager that has just started does not know which groups have served. So a group that has ever dropped a drive, and must drop
  another just then, also makes an announcement. Those that are due at one time share it.
- If no more than one rack and a tenth of the other drives are running, lone survivors take no writes and gateways do not start, until
  an operator says that the rest are gone.

## The seeds that had not been traced

All are at d023cb1.

| Seeds | What they were |
|---|---|
| 3114009599, 3117004381 | The auditor's mistake. Each side of a live fork had given one config its own record. The auditor kept the first, and accused a drive that the side which served did not count. It now accepts a claim that is true of either. |
| 3095004663 | A forced detach was ordered while the volume's only group was stalled, so it could not be saved, and a rebuild undid it. [The guide](../docs/guides/losing-etcd.md) says that this can happen. No other gateway can have had the volume meanwhile. The story's operator now orders it again. |
| 3091012512 | Faults during the cluster's first second left all three groups waiting for an operator, before any gateway had been saved in their catalogs. The story's operator was still waiting for a gateway, and never looked at `status`. It now does. |
