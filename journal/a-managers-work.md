# A manager's work follows what has changed

## The problem

At 300 servers [the managers were over 94% busy](where-the-time-goes.md), with one thread each. A client took a second to open. `holdfast-lab fleet --attached 40000 --gateways 16`
attached 63 volumes a second. A flat profile blamed six functions, and suggested that each walked something large.

## How it was measured

`holdfast-lab fleet` now prints, for each phase, how long the busiest manager's deciding thread ran. These runs had 30 servers of 32 drives, 10,240 groups, and 4,000 volumes on 8 gateways.
All shared three cores of a machine whose load was 70 to 150, so the wall times say little, and even CPU times vary by a fifth. Each column is one run, except the second.

| The busiest manager's CPU, s | 75f44bde | With tallies, two runs | With everything below |
|---|--:|--:|--:|
| Creating | 8.2 | 4.7, 5.7 | 4.5 |
| Attaching | 23.3 | 18.1, 16.2 | 6.5 |
| Opening a client of each | 1.16 | 0.61, 0.98 | 0.51 |
| Opening again, and writing | 6.6 | 4.8, 7.0 | 2.4 |
| Idle for 12 s | 1.02 | 0.90, 0.83 | 0.89 |
| One `status` from start to exit, ms | 95 to 130 | 83 to 182 | 114 to 171 |

The last column's changes were not timed apart. The counts below are of each by itself.

## What was changed

| Change | By itself |
|---|---|
| The room in a gateway's grants is a tally (`mirror/served.rs`). | It was 27% of the samples while attaching, with up to 2,500 volumes on a gateway. An attach to a gateway of 1,000 read 1,081 records, against 71 for one of 10. That difference has gone. |
| Votes are kept by the revision that each drive has noted (`Ladder`). | It was 15% of the samples while creating. |
| Attaches may compare their gateway's record at the same time. | They went one to a transaction. Now 100 take at most 4 in all. |
| Reports between the regular ones have only changes. | A client's opening sends one volume, where it sent all the lane's. |
| A client's admission is first asked of one manager. | One swap, where three raced. |
| Proposals have their own queue and transactions. | One behind 1,100 attaches is sent in the next turn. Before, it waited for a transaction to end. |
| Calls for `status` that wait together share one look, and wait for a failover. | 50 cost less than three did. |

**Our wrong guess was the profile's.** With both walks gone, attaching was hardly quicker. Only a profile with call stacks showed a third of the time in planning the same calls again.
Every attach guards its gateway's record, and a manager let one edit at a time touch a key. So a gateway's attaches went one for each round trip to etcd, and after each, all that waited were planned anew.

**Opening never waited for a regular report.** A lane reports a new client within milliseconds. The second that we saw is the lane's patience, which ran out because the managers were saturated.
Each opening made the lane send all its volumes, two or three times, to three managers.

The map's three large tables now count their reads, so `tests/manager/work.rs` compares work at two sizes without a clock. Those tests' world also checks the indexes against a recount.

## Reports: what was weighed

None of the other designs was built.

- **Only changes, always,** gains nothing under load, since every write changes a copy's head and mark. It also needs a way to ask for a whole report. With a whole one each second, a missed change costs at most that second.
- **All changes since the last whole report** would need no numbers. But in a storm of openings every volume changes within the second.
- **Checking only the copies that changed** would save more. But an announcement is offered on the strength of a drive's whole list of routes, and layer tasks are repeated in answer to reports. So a manager joins the changes to the last report, and checks it all. That saves the bytes, the decoding and the marks.

Lateness now goes only with regular reports. That can delay a conviction by up to a second.

## What remains

- **`status`, the balancer's survey and elections still look at the whole fleet,** on the thread that commits failovers. `status` is no quicker. They are pure functions of a `View`, so the cure is a snapshot that is cheap to take, and a second thread.
  `mirror/table.rs` is where the three large tables would become persistent. About a dozen indexes and the ledger would have to follow.
- **An idle manager is no less busy.** Its time goes to regular reports, elections, the survey, standbys and the metrics' `status`, at 7 to 15% each.
- **Creating and attaching cannot take 40 s with 256 callers.** Each command waits twice for the drives to note a version, and an idle drive does that ten times a second. So 80,000 commands need about 60 s, by calculation. Each round of noting also asks two thirds of all servers.
- A list of grants still names each unchanged volume of its lane, and a lane still makes its whole report to find what has changed.
- Listing jobs, naming a place, and `erasure::let_go` still walk all volumes or drives.
- `decide/` has no cycle of imports now, but is still one flat folder. `fleet.rs` is in a cycle with `decide/quorum.rs`, `limps` and `verifications.rs`. `Mirror` has given up four parts, and most of its fields are left.
