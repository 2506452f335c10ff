# Testing models on the real system

Model runs that had written none of the code tried to make the real programs lose data or answer wrongly. They used only what users and operators have, and had to repeat each find, with a control run.
Four began on `9b12225d`, each with one part. After that, a new testing model attacked each fix.

**They did not stop finding bugs.** The last testing model found two. So there are more.

## The first four

| Part | New bugs | The worst |
|---|--:|---|
| The core | 4 | [A merge made a passing read error final](bugs/merge-makes-read-errors-final.md). [A late drive passed for replaced](bugs/late-drive-passes-for-replaced.md). |
| Clients | 11 | [A migration let a deposed guest in again](bugs/migration-lifts-a-bar.md). [An old URI read another snapshot](bugs/old-uri-reads-another-snapshot.md). |
| The operator's tools | 7, two of them among those 11 | [A failed import deleted another volume](bugs/import-deletes-another-volume.md). [A delete took a new snapshot](bugs/delete-takes-a-new-snapshot.md). |
| Every promise, under random faults | 0 | Three known issues showed, in 312 runs with over 9 million requests. |

Random faults again found nothing. Every find began with reading the code. Five of their suspicions were reproduced later, among them [a removal that gave blocks up](bugs/first-removal-gives-blocks-up.md) and
[fences that an accepted loss forgot](bugs/accept-loss-forgets-fences.md).

## The testing models of the fixes

Each of the eleven found something: a hole in a fix, a regression, or an older bug beside it. Each bug's entry has its review. The worst regression was that [drives which wait after a boot were overruled](bugs/opening-drive-passes-for-absent.md), so that guests read old data.
Three fixes for clients over TCP [each brought a lesser bug](bugs/tcp-guest-passes-for-gone.md), because a gateway cannot know such a client again.

Nobody attacked the very last change, by which [one unheard survivor holds up no other group](bugs/trusted-drive-is-overruled.md).

## The last checks

All ran on `af4dcf1b`. After it the product changed in two small places: [`trust-survivor`](bugs/trusted-drive-is-overruled.md) and [a killed TCP client](bugs/tcp-guest-passes-for-gone.md#a-client-that-is-killed).
They shared 32 cores with the test suite and with each other.

| Check | Result |
|---|---|
| [The independent check](independent-check.md): every story once, from seed 52048 | 3 of 214 failed |
| The same: stories at random for 60 s, with three to five racks, and half each with partitions and second faults | 7 of 32 failed |
| A testing model's own unscripted faults, seeds 52000 to 52015 | 0 of 16 failed |
| [Fresh seeds](long-runs.md#seeds-from-470000000) of all profiles, for 30 minutes at a low priority | 4 of 16,734 failed |
| The 70 original reproductions, three times | 59, 58 and 59 kept, and none broken |
| The fuzzers, one process each | `gateway` found nothing in 30 minutes. `catalog` [found a run that never ends](bugs/false-route-never-settles.md) after about 22. |
| [The simulated fleet](../docs/scale.md) of 300 servers, seed 0 | No promise broken. 43 groups lost two drives, 11 waited for an operator, and none needed `accept-loss`. A rack's cut took 533 ms, and so missed its budget. |
| `scripts/check-package`, `scripts/demo` | Passed |

No run of the independent check lost a saved write or read wrong data.

- Two of the stories that failed are known issues: `early-destination` and `survivor-dies-as-a-copy-is-counted`.
- The third is `hasty-operator`, with seed 52109. The operator trusted survivors while two servers were still off. Those returned with writes that the groups lacked, and were left alone until an operator should decide.
  By our reading that is as designed, since such a drive cannot know that they were never saved, and the story does not expect it. We did not trace it further, and the story is unchanged.
- The seven random runs (52025, 52027, 52029 to 52031, 52033 and 52034) all timed out within the same few minutes, in which we had given the test suite nearly all the CPU. In two of the three whose last status we read, etcd itself was not ready.
  Each passed when it was played once more without that.

The reproductions that were not kept did not reach their state. Three need a late survivor with an unsaved tail, which can no longer arise, and seven speak protocol 12 and have been ported. One missed its power cut, once.
The one for a hung drive passed its first half, and then waited in vain for health, in every run and once more on a quieter machine. In the run that we looked into, its FUSE device had been left out as limping.
The script was kept on an earlier build, so that may be a regression.
