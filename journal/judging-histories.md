# Judging a history without searching

## The problem

The checker has two customers. The simulator calls it after every run, a million times over. Real runs hand it millions
of requests, with dozens in flight on one hot block and many that were never answered. It must never accuse a correct
disk, since nobody heeds a checker that does, and it must read the promises strictly.

## Options

- **Remember the last value of each block**, as `fio --verify` does. This needs a client that never overlaps requests,
  so it cannot see the ordering bugs that matter most in a gateway. Rejected without trying.
- **Search for a legal order**, as general linearizability checkers do. The cost is exponential in the number of
  overlapping requests, and every unanswered write overlaps all that follows. Rejected without trying.
- **Make every write unique, and compare intervals.** Chosen. Each sector carries its volume, place and write, so a read
  says which write it saw. A write and its reads then occupy one stretch of time, and a legal order exists unless two
  stretches must each precede the other (Gibbons and Korach, 1997). That takes a sort.

## What had to be added

- **Losing unflushed writes is not an operation on the register.** A lost write was really there for one guest and never
  there for the next, so one interval test over the whole history accuses a correct disk. Each guest's life is judged
  alone, and hands the next a set of values that it may find. The first read narrows that set to one, for good.
- **Zeros are not unique.** A read of zeros is accepted if any one zeroing could explain it. This is the one place where
  the judge is knowingly lenient: one zeroing may be used to explain two reads that would need two.
- **"Indeterminate" has an end.** A failed or abandoned write may land or not, but not after a later request. Without
  that bound, an old write that lands on a new one after a reconnect would pass, and that is the bug that fences prevent.
- **Promise 5 is only partly visible from outside.** A client cannot know whether its writes had already been reported
  durable. So an early flush in an outage is allowed, and if it lied, a power cut shows that as a broken promise 1.

## A hole in the first guest

A guest with a fixed queue depth sends nothing during an outage: its queue is full of requests from before. Promise 5
would then pass with nothing examined. So a stalled guest sends one more write or flush every 100 ms, the verdict counts
what was sent in outages, and the tests require that count. Likewise a lost write is soon hidden by the next write to its
block, so after any stall or reconnect a guest rereads its last 512 writes before it goes on.

## Evidence

`cargo test -p holdfast-checker` runs a model disk that takes every liberty the promises allow: 5,000 seeds, no
accusation. The same disk with each of five defects is caught in 20 of 20 seeds.

`holdfast verify` against `nbdkit memory 1G` recorded 2,983,726 requests in 20 s (`--rate 1000000 --record FILE`).
The file was 91 MB, and `holdfast verify --judge FILE` took 5.2 s on one core of a machine that was busy compiling.
