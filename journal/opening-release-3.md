# Opening release 3

**The problem.** Fixes must be able to change what is stored and sent, and release 2 is frozen. A map without an active release is at release 2, so a new cluster would have lacked those fixes until somebody finished an upgrade that it never had.

**The design.** The map, the catalog, copy metadata, drives and the wire each get a new version. The swap that founds the first groups also records the oldest release among the processes that the manager has heard from.

| Option | Why not |
|---|---|
| Take a missing record for release 3 | Every cluster of release 2 lacks it, and could not be rolled back. |
| Record it when a manager first finds etcd empty | An emptied etcd looks the same, and may belong to a cluster in the middle of its upgrade. |
| Wait until every process is up, as `upgrade finish` does | One manager that starts late would silently leave a new cluster at release 2. A late process that is older is refused instead, and has no data to lose. |

The first attempt [overlooked gateways](bugs/founding-shuts-out-a-running-old-gateway.md).

**The simulator** now founds odd seeds at release 3, so that its fixes meet faults. Even seeds are founded at release 2 and mix the builds, as all did before.

**Against efef992c's real build.** `holdfast-lab upgrade` ran once in each way, on a busy machine, just after the versions were raised. Both kept all five promises, and no request failed. `scripts/check-upgrade` now includes these runs.

| Run | Longest wait in the upgrade, rollback, second upgrade and finish |
|---|---|
| In peace | 119, 57, 49 and 54 ms |
| With cuts of the site's power | 154, 97, 79 and 169 ms |

**What a separate model run made of it.** Clusters founded by releases 1, 2 and 3 took 143 faults, with mixed builds, downgrades and rebuilds of the map, and all 74,817 checked reads were right.
It judged the simulator less strict for mixed releases, since only half the seeds now have them. And if etcd is lost just after the founding, the rebuilt map can be at release 2 (2 runs of 5), until `upgrade finish`.
