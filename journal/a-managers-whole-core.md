# Why a real manager took a whole core

## The problem

At 300 servers [each manager used 0.9 to 1.1 of a core](where-the-time-goes.md), where [our benchmark](a-managers-work.md) had shown 17%. Creating and attaching 40,000 volumes took 100 s, and up to 318 s with 25 pools.
Nobody had profiled that run. So the causes below are those that reproduce such figures on one machine. **Mending them was [not enough](#at-full-size-again).**

## How it was measured

- **Real processes,** under `perf`: 90 servers of 12 drives, in one pool through the library, and in ten pools with TLS through the command line. Four cores hold no more.
- **The benchmark** (`tests/manager/busy_fleet.rs`), at full size, once it did what the real fleet does. It had made its volumes before the clock started, in one pool, without naming their hypervisors.
  No lane ever reported a slow commit or a lost group, nothing was rebuilt, and the manager took one turn in 10 ms. Each of those hid something.

It times the calls into one manager by the wall clock, and every command and proposal goes to that one. Each figure is from one run, on a machine whose load was 60 to 150. Runs of one build differed by a fifth, and by double when a compiler shared their cores.

| The deciding thread | One pool, before | After | 25 pools, before | After |
|---|--:|--:|--:|--:|
| Creating and attaching, s | 42 | 23 | 83 | 32 |
| Every volume is written: share of a core | 22% | 17% | 38% | 19% |
| The same, and each lane has lost 133 groups | 95% | 24% | 85% | 28% |
| The same, and a rack is out | 44% | 28% | 79% | 40% |
| That rack is being rebuilt | | **93%** | | **71%** |
| A rack's failover, ms | 388 | **400** | 565 | **498** |

The four ran side by side. But the third row's "before" is from another run, with every change but its own and those for surveys and a missing rack. No other change was timed apart.

| Real processes: 1,200 volumes by the command line, CPU seconds of three managers together | Before | After |
|---|--:|--:|
| The thread of the API | 8.8 | 3.7 |
| The deciding thread | 12.0 | 9.6 |
| All threads | 26.1 | 17.9 |

## The causes

Shares are of the samples in that phase, with 25 pools unless it says otherwise.

| Cause | Its share | The change |
|---|--:|---|
| **A lane that reported any lost group got all its grants and permits again,** from each manager, each second. An overload makes every lane do that, so it fed itself. | 60 to 70% of a core | They go once in each pause between whole reports. Meanwhile only what has changed does (`manager/searches.rs`). A cluster of under 4,000 groups has no such pause. |
| Each pool's placer looked at 16 groups for every volume of the whole batch. | 35% of creating | It looks at a group when it needs one. |
| For a volume that names its hypervisor, it added up the groups of 60 drives. | 16%, and 26% in one pool | The map keeps each drive's sum. That costs every manager a little for each volume. |
| Each turn moved every answer that waited for the drives. | 7%, and 13% in one pool | A turn that frees none moves none. |
| Every request's certificate was verified again, twice for a change. | Half of the API's thread | Once for a connection, and again if what the manager trusts has changed. |
| Each command shook hands with all three managers, to find one that is ready. | Two handshakes in three | It asks one, drawn at random, and the next if that fails or takes 100 ms. |
| Each pool has a survey, and each made the next report copy every volume's slow commits. | 12% of the steady work | Those are no longer lent. Nor is a survey lent what only `status` reads. |
| In a pool with one server in each rack no standby is ideal, so every rack was searched for every group, for ever. | 12%, and now half of that | Only the copies' racks can have a better one. |
| Each report of a group that lacks a copy asked whether any member could be erased. | 20 to 25% with a rack out | Not unless three count. |

Placements are as they were, and ten seeds of the simulator kept their digests.

**The price:** if a manager is frozen, a third of commands take 100 ms longer. If a lane of a large fleet gets its whole list and cannot use it, the next comes in up to nine seconds, and not in one. A broken connection or any change ends that wait.

## At full size again

With most of those changes, 300 machines ran 20 pools. **The deciding thread was still full throughout,** and creating took 225 s. About 7,000 groups were degraded, some pools had been founded late, and the profile was flat:
the largest parts were looking up records and reports (12%), `erasure::need` (7%) and `is_granted` (6%). That build still asked `erasure::need` of every member.

**Fifty seconds after a cut of the site, the fleet had not recovered.** One manager found the other two silent, 15,000 groups waited for a manager, and the logs show managers that fell behind etcd and had to be confirmed again.
No profile was taken then, so this is our reading of the code:

- A turn handled all that had arrived, and sent nothing until its end. The longer it took, the more had arrived for the next.
- A testimony counts for a second or two, and five seconds without etcd's answer end a confirmation. So long turns alone stop a manager.
- A shard reports each piece of news at once. However little a report says, every copy that is stalled or irregular is checked again, and after a cut that is all of them.

| The change | |
|---|---|
| A turn gives the core etcd's events and the other managers' messages, and then 20 to 100 ms of the rest (`runtime/src/manager/backlog.rs`). | Each peer's messages keep their order, which dating a report by a pong relies on. So a proposal does not overtake its shard's reports, but that shard gets half of the turns. |
| A report whose successor is waiting is taken in, and its copies are checked with that one's. A lane's whole report replaces those that wait before it. | So a round of all peers costs about the same however late it is. |

**Neither has been run at full size.** On one busy machine, 54 real servers with 400 volumes lost all power, and their three managers shared one core with nine spinning programs. They were healthy after 26 s, against 48 with the build of the full-size run.
That is one run of each, side by side, and the builds differ in more than this. Tests count the checks that are saved. The simulators have no backlog, so they do not cover it.
Dropping the oldest messages was not built: a lost report of changes brings a whole one, which costs more.

## Wrong guesses

- **That planners which run once for each pool made 25 pools slow.** They are 3% of creating. It was the placer, and that a pool of 1,536 groups gives each volume 16 of them, where one of 38,400 gives four.
- **That sockets and TLS were what the benchmark lacked.** They are about a third of a real deciding thread, which does not make 17% into 90%.

## What is left

- **Repeat the cut of the site at full size,** and profile it. The benchmark has no such phase, and its shards report only once a second, where real ones report each piece of news.
- A manager whose checks take a whole core will still be slow, if no longer silent. Check an irregular copy once a second at most, unless it has changed.
- Rebuilding a rack takes most of a core, at least while it is planned, which is all that the benchmark plays. In one pool a quarter of that is `placement::Placer::new`, which looks at every copy for each hundred groups. With 25 pools each counts the fleet's quorum for itself.
- A rack's failover still misses 250 ms. Its profile is flat, at about 45 µs for each group, and etcd [needs nearly the whole budget](a-managers-work.md#what-a-racks-failover-consists-of). Only fewer records would mend it.
- Each volume of the command line makes at least seven calls and waits for up to four rounds of noting. So few callers are slow however idle the managers are.
- The largest steady costs are the timings for limps, the marks, and decoding the reports.
