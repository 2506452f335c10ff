# A bare name over TCP entered the next volume of that name

Promise O2. It was the known issue `a_bare_name_over_tcp`, and what remained of [the fix by full names](late-redial-enters-the-next-volume.md).

**How it showed.** A client under `--nbd-plain`, or with an administrator's credential, asked for `db`. That volume or snapshot was deleted, and another took the name. The client reconnected, and
read and wrote the new one, which could be another tenant's.

**The cause.** A bare name was accepted in any volume's first attachment. But every new volume has one.

**The fix.** A bare name is accepted only with proof that it has meant no other volume to this client.

| Client | Proof |
|---|---|
| With an `nbd-client` certificate | It holds its volumes by id, as before. |
| With an administrator's | There is none, so it needs the full name. Its address could have led to any gateway. |
| Under `--nbd-plain`, which is only on loopback | The shared memory records the volume for which each bare name has been given. That is the whole history only in the gateway's first tenure, so in any later one the full name is needed. |

A client without proof gets `EIO`, and the log has the full name.

**What we decided against.**

| Option | Why not |
|---|---|
| Never take a bare name from a plain client | It is simpler, but it also turns away the first trial on a fresh machine, where the proof is easy. |
| Start the record afresh at each reboot | A client behind a tunnel outlives that. |
| Have the map remember every name that was ever used | It would grow without bound, and a rebuilt map would forget. |

**Tests.** `identity::a_bare_name_over_tcp_never_opens_the_next_volume_of_that_name` catches `bare-name-changes-its-meaning` and `bare-name-believed-after-a-reboot`.
`security::nbd` tries an administrator's credential on real processes.

**The cost.** Clients that used bare names in these two ways must be given full names. A gateway records at most 1,024 bare names.

**Review.** A reviewing model read the fix and the changed tests, and found no fault. The independent check's stories for it, which another model run wrote, failed before and pass now.
