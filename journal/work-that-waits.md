# Work that waits for five simulator tests

Commit **caa8f3b87** is in this history as a parent of a merge that changes nothing. It has everything in the product, and besides:

- shadows for operators, shared packets, couriers, the managers' second thread, and three fixes of stalls and lost records
- pools, but for an electorate for each, and wide volumes
- members that change within an epoch, and handovers
- the funnel shared by volume, sampled roll calls, and an overload of the drives
- word shared among groups, flushes that pass a changing group, and one table of requests
- reports of changes only, and one rate for counting again and handing back

Each has its journal entry there. [The last full-size run](where-the-time-goes.md) was of that code. To go on, start from that commit's tree, and add this file.

## Why it waits

Its full test was stopped when all real-process jobs, and 1,129 of 1,137 searches, had ended. No planted bug had been missed. Nine tests failed, and that commit has mends for four.
Two of those, the projects' comparison and the API's check, have not been run again. These five are open, and none showed lost or wrong data:

| Test | What it showed |
|---|---|
| `a_slow_machine_stays_through_jitter…` | One takeover during a stop of 70 ms. It passes without 0c4ea43c4, which calls the roll after judging all peers. Without that, a roll call's own test takes 90 ms and not 80. Undoing the least allowance, or the lane's last change, made no difference. |
| `disasters`, seed 62 | A former witness keeps its delta. `Damage::is_asking_again` is the suspect. |
| `stalls_stay_within_their_budgets`, seed 99 | A server that was cut off from gateways stalled a guest for 1.19 s, against 1 s. Not traced. |
| `lost_maps_are_rebuilt`, seed 77 | A tier was unknown. Not traced. |
| `an_overload_of_cores_or_of_drives_changes_no_group` | It is new, and its simulation returned an error. Not traced. |

The overload on real processes fails there too: balancing goes on in it, and a volume's turn can take seconds. 7b702eee8 bounds the turn, and has not been simulated.

A smaller set, 020649d8a and its successors, has only shadows, packets, couriers, the hint, the second thread and the fixes. Its planted bugs in the cores were caught, as far as they ran. Seed 289 of `snapshots` failed there with a refused read,
which 49c6de3ec may excuse. Its other searches had not all ended.

## What we got wrong

Eight lines of work shared 32 cores, and each ran the quick checks, which then took 15 to 28 minutes. Those leave out the searches. So the first whole run of the searches on the merged cores came too late to mend them, since each mend deals the seeds anew.
Two full tests also stopped at planted bugs that did not compile. Run the searches on each core's change before it is merged, and have fewer changes in flight.
