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

This was the first cut. [The second](#the-second-cut) built the first and third after all.

- **Only changes, always,** gains nothing under load, since every write changes a copy's head and mark. It also needs a way to ask for a whole report. With a whole one each second, a missed change costs at most that second.
- **All changes since the last whole report** would need no numbers. But in a storm of openings every volume changes within the second.
- **Checking only the copies that changed** would save more. But an announcement is offered on the strength of a drive's whole list of routes, and layer tasks are repeated in answer to reports. So a manager joins the changes to the last report, and checks it all. That saves the bytes, the decoding and the marks.

Lateness now goes only with regular reports. That can delay a conviction by up to a second.

## The second cut

### How it was measured

Real processes would not do. On four cores of a machine whose load was 60 to 150, servers with 1,080 drives waited 25 times as long as they ran. So `tests/manager/busy_fleet.rs` plays 300 servers, 300 gateways and
40,000 busy volumes to one manager, as bytes, and times the calls into it. It has no sockets or TLS. Each column is one run under a profiler, on that same machine, where a cache miss was dear.

| The deciding thread | 529e93bd | With a second thread | With everything below |
|---|--:|--:|--:|
| Every volume is written: ms of each second | 750 | 610, and 90 aside | 170, and 35 aside |
| Its longest call meanwhile, ms | 228 | 35 | 10 |
| The same, with a `status` each second | 1,300 | 19 | 14 |
| A rack is out: ms of each second | 1,400 | 775 | 365 |
| 40,000 clients open, beyond that steady work, s | 4 | 5 | 3.9 |
| A rack's 7,680 proposals and their routes, with 150 ms of steady work, ms | 617 | 540 | 421 |

**The first two columns are too high, by about a fifth.** They had every group's usage change each second, and the third has it told every ten. A real copy's size changes only at a checkpoint, so the third is nearer the truth.

### What was changed

Shares are of the steady 750 ms, by the first profile. The changes within a column were not timed apart.

| Change | By itself |
|---|---|
| `status`, the metrics, the survey and the check for an election run on a second thread (`manager/looks.rs`). | The longest call fell from 1,300 ms to 19. It saves no work, and a `status` still takes a second. |
| Groups that needed nothing share a thousand reviews a second. | Reviews were nearly half of the work while a rack was out. |
| Regular reports carry only changes, and only copies that need it are checked (`manager/attention.rs`). | Decoding and checking them was about 45%. At rest a manager now checks no copy between whole reports. With 90 simulated servers, reports fell from 4.0 to 1.9 MB a second. |
| The limps' evidence is a ring, with a total. | Hearing and weighing it was 23%. It has halved at best, and is now the largest part. |
| A large fleet is checked for an election only after a change, or every nine seconds. | It was 4%. |
| Servers take turns at noting, and a shard answers once for its drives (`manager/rounds.rs`). | With 90 simulated servers, creating and attaching 6,000 volumes took 402,000 messages, against 816,000. It was **no quicker**: 8.4 s, against 7.9. |
| A drive's proposals share the guard on its start. | See below. |
| Jobs are listed from an index. | A list read every volume's record. |

### Lending the map

| Option | Outcome |
|---|---|
| A second mirror, fed with the same events | Not built. It doubles the memory and the work on reports. |
| Persistent collections from a library | Not built. The one that we know to be quick has a licence that `deny.toml` refuses. |
| **Each large field behind an `Arc`, copied by its first write; the largest in 128 sheets** | Kept (`lending.rs`). No decision's code changed. |

A trap: `Record::entries` makes an empty `Mirror` for each transaction. With an allocation for each sheet that was 2% of the work of opening clients.

### What a rack's failover consists of

A script sent three real etcd members 7,680 changes of the same shape, twelve transactions at a time, without TLS. The figures are each member's CPU time, over three to twelve runs.

| 116 changes in a transaction | ms |
|---|--:|
| Each with its own guard and its drive's, as before | 250 to 330 |
| The same, 20 in a transaction | 450 to 590 |
| **Four share their drive's guard, as now** | 210 to 260 |
| Only its own guard | 165 to 240 |
| No guard | 135 to 185 |
| One key for all 116 | 35 to 95 |

Nine watches added nothing that we could see. So **250 ms is about what etcd alone needs while each group has a key.** Beside that, each manager applies every change and sends its routes, in about as long again.
On one machine the servers' [2.7 ms for each group](a-racks-failover.md) outweigh both. Only fewer changes would be much quicker.

### One rate, and a stay

On 24 real machines, slow servers were dropped, counted and handed the lead again and again, at hundreds of proposals in twelve seconds. A primary now **suggests** the last two, if its group writes to three sound drives.
A manager ignores a suggestion until the rate has room, and until the server has [stayed for a while](../docs/operating/limping.md#how-fast-groups-are-changed). No answer says to wait: the primary just repeats it, at last every two seconds.
The manager could not tell these from urgent proposals by the records alone, since a takeover can also look like a hand-back.

**The price:** with 90 simulated servers, a rack that returned was counted and leading after 24 s, against 3.4. Witnesses stood in meanwhile, and no guest waited longer. The stay has not run on real machines.

**Recording a slow server once was weighed, and not built.** The notice is one record already. The 900 changes are what each group does about it: it names a witness, which that group's votes and recovery depend on,
so each needs its own swap. One record for the server would make every group's quorum depend on a second key. What can go is the manager's own change, which only passes the notice on.

### Wrong guesses

- **That commands waited for their drives' turns.** In the simulator the old code made 2,500 a second, because callers fall into step. Ten writes a second on over half of the drives allow under twenty rounds, and a command needs two.
  So 256 callers need 32 s at best for 80,000 commands, and about 35 s with these rounds. Only more callers, or more writes, would be quicker.
- **That usage could be told as seldom as copies.** It was, for a while, but promise S19 allows it two seconds.
- **That sizes could be ten seconds old.** The benchmark's drives filled so fast that the balancer began moves. A change of a few percent is now news.
- **That a manager could simply defer to another's round.** Two that had once asked together did so for ever. They now add a random delay.

## What remains

[A later entry](a-managers-whole-core.md) says what this benchmark left out.

- **None of the second cut has been timed on real processes at full size.** `holdfast-lab fleet --attached 40000 --gateways 16` needs a quiet machine.
- **The balancer can rest one copyset above its limit, and we have not found why.** At c11efd74, `a_fleet_that_more_than_doubles_comes_to_rest` ends with 526 of 525 in every run. It passed before the change to reports and the rate.
  It passes again since later changes reordered its moves, which mended nothing. We guessed that no spare copyset was left, but a passing run ends with over 170.
- A `status` takes a second of the other thread at 300 servers, and surveys wait behind it. Each `status --fresh` has a look of its own, and has every shard send a whole report.
- The timings for limps, the marks and the standbys' round still follow the fleet's size. So does each review of a batch, which counts the quorum.
- A list of grants still names each unchanged volume of its lane, and a lane still makes its whole report to find what has changed.
- Naming a place and `erasure::let_go` still walk all drives.
- The main simulator's clusters are too small to leave out a whole report, and its looks take no time. The manager's own tests send only changes, and hand each look back a turn later.
- `decide/` is still one flat folder. `fleet.rs` is too long, and in a cycle with `decide/quorum.rs`, `limps` and `verifications.rs`. `Mirror` still has most of its fields.
