# Guests that a gateway cannot tell apart, or cannot stop

These are open. Separate model runs that tested guests and clients found them. Each option below was weighed against the code, and none was built.

| Bug | Option | Why not |
|---|---|---|
| A second TCP guest passes for an idle first one after a reload. | Record the first one's address or certificate. | Two guests with the same settings on one host share both, and a true redial may change its address. |
| | Refuse every redial. | Every reload would take TCP guests' disks. |
| A redialling client repeats its unanswered write over another's. | Hold other writers until it is back. | An idle QEMU never redials. |
| | Hold only writes to its unanswered blocks. | The best one. Those ranges must then be in shared memory, which is a new format and a store for each write. |
| A restored guest deposes a later guest of the same volume. | Demand `--from` within a host. | That breaks release 2's documented migration, and both guests have the one attachment. |
| Release 2's saved settings take an offer of a namesake. | Refuse a bare name at an offer. | No guest that was started under release 2 could migrate with libvirt. |
| A guest [without its last pages](bug-lost-dirty-log.md) runs on. | Never answer the start of its rings. | That hangs QEMU's main loop, monitor and all, and misses a destination whose gateway is away too. |
| A paused guest that is [answered as it is saved](bug-paused-guest-cannot-be-loaded.md) does not load. | Close the connection during logging too. | That drops the dirty log, which is worse. |
