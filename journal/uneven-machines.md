# Groups that changed all the time on uneven machines

## A question for 24 machines

Do the needless changes of groups end on real machines of uneven speed, once a limp must still be going on to be convicted? And does the cap on one
server's delay (`gateway/src/lag.rs`) bring back the storm of questions, in an overload or through a cut? On one machine all servers share one network and one set of cores, so none is slower than the others.
Each of 24 machines gets the same share as in the full run: two servers, two gateways and 266 volumes. A separate probe times the network between them, to show whether a dropped machine was really away.

## What the full run's logs showed

Before any fault, the 300 servers proposed 51,600 changes in five minutes. We sorted the drops by the server that was dropped.

**Most were no mistake of one group's.** Both servers of a machine were dropped within the same tenth of a second, by dozens of others, over one to three seconds. 27 machines of 150 took turns at that.
One server's drop and return is 900 changes, so one such machine every five seconds makes hundreds a second.

**Some convictions came after the limp.** Thirteen seconds after a burst of load had been offered, ten servers were put on probation in an idle cluster. That is up to 16,000 changes of the map.
A suspect's last twelve seconds are compared with its peers'. The last to finish a burst therefore stand out once the others' lateness has aged, and their own has not. A manager's test repeats that from made-up reports:
`the_last_to_finish_a_burst_is_not_blamed`. A conviction now needs a bad second among the last three.

## The answers

One run each, with 48 servers. The old build was `99a67847`.

| | Old | New |
|---|--:|--:|
| Copies dropped at 16,000 commits a second, and in the 25 s after | 0 | 0 |
| The same at 140,000, an overload | 0 | 0 |
| Carried of those 140,000 | 83,000 | 76,000 |

**The cap holds.** Neither overload moved a primary, and nor did any gateway's complaint in a run through all the faults.

**24 machines could not answer the first question**, since the old build was as quiet as the new. We chose too few: the full run's machines each spoke to six times as many others.

In the runs with faults, one machine each time was put on probation. The probe agreed: its worst round trip in a second reached 150 ms, while a neighbour's was about 5.

## In the simulator

`simulate_uneven` gives each machine a speed, and stops its network now and then for up to 100 ms. That changes no group while the slowest can carry its load. Once it cannot, it is left out:
104 changes for 36 groups, with one copy let back. With 24 servers the counts were the same with and without the fix, so the simulator does not repeat the late convictions.

**That result belongs to one draw of the stops.** They came from the dice that the whole simulation shares, so fixes elsewhere drew others. Two stops of 100 ms then came in a row, a copy was dropped for 0.4 s, and the test failed.
Release 2 does the same: with seeds 2 to 7, both builds made 14, 0, 0, 7, 13 and 0 changes. Each first change came about 90 ms into a stop of 100 ms, as the budget of 150 ms for a silent server demands.
The test now has a table of the stops that it drew on release 2. That alone did not do: its one stop of 100 ms then made 7 changes. `short_silence` may drop a server after 75 ms, so the test demanded more than the design gives. In the first stretch that stop now lasts 70 ms. The other 539 stops, and the assertions, are the same. Seed 1 fails on both builds before any load, since the story attaches a volume before its gateway has started.

A stop of 70 ms still failed by chance, because it was no silence of 70 ms. Answers then waited behind all that the stop had held up, and one server went unheard for 80 ms. The first stretch now limits the stop and its queue together to 70 ms.

## What is left

- A machine on the edge can pass its probation and be convicted again. One was, a second later, which cost 730 changes. The same threshold begins a probation and prolongs it.
- A probation begins with a peering that still includes the slow server. That made some commits wait for 1.4 s.
- Founding drops a copy of about one group in twenty, and takes it back within seconds. No volume exists by then. We have not traced it. The simulator dropped none at 40,000 messages a second for each machine, and at 10,000 or fewer it was simply overloaded, so there is no test.
- One graver limper that shares a single group ends another's probation in all of its groups. That suits a small cluster, and wastes changes in a large one.

## Our mistake

The first run with faults was void after the site's return. Two managers' machines had finished their part, and our script stopped them while the others ran on. We ran it again without that step. In the void part, with no manager left, 22 moves were proposed for gateways.
