# Two queues for the full test

**The problem.** `scripts/test` took 35 minutes on 32 cores, so it was run seldom and late. Seven stages ran in turn, and each waited for its slowest member. Cluster tests reserved four cores each and used half of one.
The planted bugs' build competed with live clusters, and `bench-overload`, which forbids any takeover, ran beside three other benchmarks. It stopped at the first stage that failed, so each run showed one fault.

**What we chose.** Everything is built first. Each check is then a line for `scripts/queue`, which is `xargs` with a log and a time for each job. Real processes share one queue, and computing takes what they leave, at idle priority.
No test, seed or limit changed for this. The planted bugs, the benchmarks and the known bugs each had a pool of their own, and now print their jobs instead.

| Option | Why not |
|---|---|
| nextest for the cluster tests, and a second queue for the other real processes | The two need a fixed split of the cores, which drifts as tests are added. Not built. |
| Only the planted bugs that a change touches | [Other changes have hidden bugs](changed-tests.md). |
| Fewer seeds | They find real bugs: the third run below found two. |

## Runs

| Commit | Beside it | Build; the rest | Failures |
|---|---|---|---|
| da0a3ec7 | Eight builds and their tests, at a load of 400 | 13 min; stopped after 20 | A program that was no longer built, a planted bug that needed release 2, and a migration that hung by [its test's fault](chance-failures.md) |
| b5bb06cd | The same | 3 min | A planted bug did not compile. |
| adb773aa | A fifth of the cores went to other work | 2 min; 21 min | A planted bug named the wrong test. [Slow drives passed for an overload](judging-in-an-overload.md). [A read was never answered](bugs/repeated-read-repairs-for-ever.md). [A count was met only by luck](chance-failures.md#a-demand-that-was-met-by-luck). |
| fd65694d | Almost nothing | 2.5 min; 17 min | A planted bug that only some deals of the seeds catch. The run before had hidden that, since its test failed there with no bug. |

In all those runs, one of about 2,300 jobs on real processes failed by chance.

## What we got wrong

- We expected the computing to take about 85 core-minutes. The third run took 420 in all, with its short build, so no order of these jobs can finish in much under 13 minutes on 32 cores. Real processes keep 13 cores busy, 5 of them in etcd.
- Idle priority shares the cores by threads. Searches with two threads then took 15 minutes beside others with 32. The longest now start first, and the simulator's get threads by their seeds.
- `cargo nextest list` builds only the programs that some test names.
- `planted-bugs --check` finds a bug's text, and cannot tell that its new text no longer compiles.

## What is left

**The aim was 15 minutes once built, and it takes 17.** The real processes need 15.5 minutes of their sixteen places, and the computing ends a minute later.
Several planted bugs on clusters are caught by a timeout of 180 s, and a few in the simulator only after hundreds of seeds. Directed tests would shorten both.
The benchmarks start together, and then hold about 50 GB of shared memory on 32 cores.

## Merging several changes to the cores

Eight lines of work once shared 32 cores, and each ran only the quick checks, which leave out the searches. Together they failed five simulator tests, too late to mend. Traced one by one, those took under 20 minutes each.
Four were faults of the product, and one of its test. So run the searches on a core's change before it is merged, and have few such changes in flight. A mend of a rare path leaves the other seeds as they were.

By release 4 the suite had grown to 1,878 jobs, and takes 29 minutes once built, beside a little other work. The real processes take 18, and the searches, which get only what those leave, the rest. No order would reach 15: the searches need less work, or more cores.
