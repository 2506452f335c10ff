# Agreeing a release

**The problem.** A connection demanded one exact wire version, so a build of release 3 could never have run beside release 2. Whatever
lets it must be in release 2 before that is frozen.

**The design.** The greeting names the newest version and the commit, and both ends take the older version. The proofs cover both greetings,
so nobody on the path can lower it. Only this design was built, and nothing was timed. These were considered:

- *A build in every report.* A manager would then hear an enrolment, a claim or a proposal before it knew the sender's release. From the
  greeting it knows before the first message, and one check covers them all.
- *Encoding what waits for a dial in the oldest release spoken.* Releases 3 and 4 agree on 3, but release 3's oldest is 2. So what has waited
  is encoded again, once, if the connection turns out to be older.
- *Finishing without processes that are down.* A server that missed the upgrade would be refused on its return, just when its copies might be
  needed. It must be started or removed first.

**Telling the writers.** The active release rides in `VersionVector`, which every enrolment, order, lease and grant already carries. It is not
stored on drives. A row for it would not have sufficed: a route with a new field can come from a peer before any manager's order does. So a writer
takes the earliest release, from the one it knows, that can express the value. A restarted server then needs no memory of the upgrade.

**What a second look at the rule found.**

- A finish that times out is an intent, which takes effect whenever the drives save it. Status showed the old release meanwhile, which invited a
  rollback after which every manager would stop. It now shows the new one.
- Each transaction's writer record, and all of a rebuilt map, were encoded at release 2. A rebuild would have panicked on the first record that needs a later one.
- The release could rise only by one. A new cluster begins at 2 whatever its build, so a later one would have needed several finishes.
- A process can be rolled back between the check and the commit. It is then refused, and loses nothing. That stays.

**Two real builds.** `holdfast-lab upgrade` ran on three cores of a machine whose load was 80 to 100. Each complete run kept all five promises, and no request failed.

| Run | Longest wait in the upgrade, rollback, second upgrade and finish |
|---|---|
| First, stopped in the finish by a fault of the check | 471, 140 and 316 ms |
| Second | 2,052, 527, 712 and 183 ms |
| Third, on a later tree | 217, 168, 211 and 193 ms |
| The same tree, with five cuts of the site's power | 321, 287, 409 and 99 ms |

The limit is 250 ms, so only one run met it. Restarts of managers, which no request passes through, showed up to 389 ms, which points to the machine's load. But the
longest wait of each run came in a server's restart, and no run was made on a quiet machine.

## Trying to break it

A separate model run read the writers for any that still name a fixed release, and found only the documented ones. It ran no second build.

It found one fault. After a finish has timed out, the status shows the new release. So a repeated `upgrade finish` said "nothing to finish" and succeeded without calling a manager,
although a loss of etcd could still undo it. The managers already hold such a call until the finish is saved, so the command now always makes it. The test shows only that the call is made.

On a quiet machine at `69c9581d`, the longest wait in a whole upgrade, rollback, upgrade and finish was 80 ms, and 89 ms in the run with cuts. That is one run of each.

Those two runs counted 37 and 236 requests as "never answered". The count was at fault. A read or flush that is sent again after a gateway's restart is recorded as a new request, and the
first sending was counted, as were the requests of guests that a cut had killed. A run ends only once no guest awaits anything. The verdict now counts the three kinds apart.
A campaign of 18 rounds then had 181 sent again, 382 of dead guests and no others.
