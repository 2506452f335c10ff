# Counting every excuse

The simulator said that it forgave things only in `excuses.rs`. An audit found more that it forgave elsewhere, with no count and no cap. Each is now an excuse, and every excuse names the promise or limit that allows it.
No seed draws anything new. None of them could go: each is still used, except `revived-copy`, whose one known use was too rare for these samples to rule out.

| Excuse | Seeds that used it | Cap |
|---|---|---|
| `guest-refused` | 80 of 123 in `migrations`, 5 of 116 in `lostmap` | 75%, 15% |
| `resize-refused` | 27 of 123, 2 of 116, and 2 of 186 in `detours` | 30%, 6%, 6% |
| `overlapping-write` | 4 of 123, none | 4% |
| `offer-refused` | None. An earlier build had 4 of 500, and 1 of 311. | 4% |
| `restart-after-fork` | None. An earlier build had 1 of 311 in `lostmap`. | 3% |
| `blocks-given-up` | 10 of 76 in `tails`, 4 of 19 in `sharedtails`, 6 of 41 in `loss` | 25% |
| | 2 of 67 in `disaster`, 1 of 60 in `attrition` | 6% |
| `revived-copy` | None | 1% |
| `tail-in-doubt` | None of 1,128 in `witness`, `succession`, `twolost`, `lastcopies`, `tails` and `ambush` | 1%, for 5% or 8% before seals |

Other profiles have the cap of 1%. These samples are far smaller than the 12,000 seeds behind the older caps.

Three excuses have no promise behind them. `drives-too-small` and `no-space-after-a-delete` rest on a limit, and `straggled` forgives only the simulator's shortened timers.
The audit also found `advice-overtaken`, `harmed-drive-needed`, `operator-needed` and `error-on-lost-block` wider than their promises. We did not narrow them.
