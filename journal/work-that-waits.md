# Work that waits for two simulator tests

Commit **1829bfbc2** is in this history as a parent of a merge that changes nothing. It has all the product's code, and besides:

- `volume move`, and the spreading of a volume that has grown
- fixes of five more losses and wrong answers, the two leaks of keys, and a verdict on each of the rest
- [gates that allow for late machines](late-machines.md), a larger share for guests without a backlog, and no balancing in an overload
- less work for the managers, and turns that keep an overloaded one in touch with etcd
- background work that is steered by commits' delay, reloads that keep NBD connections, and `scripts/bench-changes`
- one page on how a copy is known to be current, a shorter README, and `journal/bugs/`

Each has its journal entry there. To go on, start from that commit's tree. [The run on 300 machines](where-the-time-goes.md) had the gates, and most of the managers' savings.

## The last full test

It ran on e229b9997. That commit's successors mend four of its failures, and have not had a full test.

| Failure | State |
|---|---|
| Two planted bugs of moves were missed. | Each has a directed test, which was seen to catch it when edited in by hand. |
| `mixed`, seed 220: `status` did not name a wait. | The check asked a manager that was 19 ms old, having counted time under faults. Mended, and seeds 220 to 1,499 pass. |
| `strained`, seed 58: a thin link was convicted late. | A cured probation barred the way round it. Mended, and the tests of limps, fleets and congestion pass. |
| The planted `vhost-drops-its-pin` was missed by chance. | The cause was not found. Its test now makes three rounds. |
| **`loss`, seed 82: the cluster did not become healthy.** | **Open.** No data was wrong. Rereading a bad sector held up checkpoints, so its drive was dropped as slow again and again. c68df47a8 mends that, on top of the commit above, and c1312ca24 loosens a check that nobody else has read. With both, the 100 seeds of `loss` pass. Nothing else has been run with them. |
| **`every_rare_path_runs` lacks the eight paths of moves.** | **Open.** All its seeds passed. Seeds 0 to 299 of `moves` reach seven, but none carries a lost block as a marker, which needs a story. |
| `originals_that_return_one_at_a_time…` waited in vain for `status`. | Not traced, and it passed 11 other runs. The second original was let in as outdated, where it should have had no voice, so it may be a loss after a false `adopt --newest`. A drop during the servers' stop is not the cause: forcing one passes. |
