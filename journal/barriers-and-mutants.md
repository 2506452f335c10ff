# Tests that can see a lost write

## The problem

Two bugs were planted by editing the source. The `Fsync` that a busy drive puts in its ring became a `Nop`, and the
barrier of the thread pool returned success without doing anything. All 501 tests outside the
simulator and the model still passed. One test did look beneath a volatile cache, but under light
load, where every barrier goes to the flusher thread. The simulator replaces this code altogether.

## Power cuts beneath each route

We considered three kinds of volatile cache, and built only the last.

| Cache | Why or why not |
|---|---|
| A library loaded into the process | It cannot see requests in an io_uring. |
| A FUSE file system of our own, inside the test | It could hold or fail one chosen sync. But a test that is killed while a loop device waits for that same process can never exit, and the judge would be our own code. |
| nbdkit's write-back cache, through nbdfuse | Chosen. It runs in other processes, and its image is at every moment just what a cut would leave. |

The difficulty is that one route hides another: if the ring's `Fsync` does nothing, the flusher's next
barrier saves the writes anyway. So each test arranges its load to take one route, checks the image
after every sync, and fails unless the drive's own count shows that route. With each route broken in
turn, just the tests that use it fail, at their first sync.

The first version found a flusher that hid its errors only by luck. The writes under the last barrier
had often been saved by the barrier before, which was still running when they completed. They now
begin after it has ended.

## Mutants

We then ran cargo-mutants, wrote tests for what survived, and ran the survivors again.

| Part | Mutants | Survived at first | Judged at first by | Survive now |
|---|--:|--:|---|--:|
| Drive | 659 | 163 | Its own tests | 19 |
| Journal and recovery | 444 | 85 | The store's quicker tests | 17 |
| The gateway's flush path | 485, now 495 | 65 | Its own tests and a share of the simulator's seeds | 13 |
| Sequencer, peering and votes | 284, and 424 with witnesses | 69 | The same, and four whole profiles | 9 |

The counts include mutants that do not compile. The first counts of survivors are upper bounds, since
the whole suite was too slow to run for each. `scripts/mutants-survivors.txt` gives a reason for each
that is left. No mutant showed a bug in the code, but these bugs passed the tests that judged them:

- A frame that waited just beyond a checkpoint's cut could be acknowledged and never written.
- A frame could run past the end of the ring into the data area.
- A count of starts that a salvage had reset could be replayed, so that the drive voted again.
- Recovery could overwrite the superblock that it rested on, or write only one copy.
- The gateway could believe an answer from another epoch, or remove unflushed writes when it stopped.
- The primary could tell its followers that nothing was saved, which is the evidence against an old
  image. It could also never report a write as held, and never prod a silent follower.

The simulator missed the last of these because it judges what guests see. A rule that only saves time,
or that is the second line of defence, can be deleted without any guest getting a wrong answer in a few
hundred seeds. Such rules now have tests of their own, which run one role against a scripted group.

## What is not covered

The barrier tests show that the kernel is asked to sync, and that its answer is awaited and believed.
Whether a real drive obeys is for [the pull test](../docs/guides/pull-test.md). A mutant that hangs
counts as caught, so a very busy machine can flatter the result.
