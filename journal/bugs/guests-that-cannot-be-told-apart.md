# Guests that a gateway cannot tell apart, or cannot stop

Separate model runs that tested guests and clients found these. We looked for one rule, such as a record of who was connected, and there is none: each needs other evidence.

| Bug | Fix |
|---|---|
| A redialling client repeats its write over another's. | [It is the only writer](redial-repeats-a-write.md). |
| A second TCP guest passes for an idle first one. | [A reload keeps the idle connection](second-tcp-guest-after-a-reload.md). |
| A restored guest deposes a later one. | [A guest that is seen to stay is nobody's source](restored-guest-deposes-a-later-one.md). |
| Release 2's saved settings take a namesake. | [A bare name needs `--from`](old-settings-take-an-offer.md). |
| A guest runs on without its last pages. | [Its QEMU is kept waiting](stale-guest-runs-on.md). |

## What is left

**A second TCP client after a gateway's kill or restart,** or after a broken connection. It passes for the first one's redial, and the first can later repeat a write over it. The same goes for clients outside a gateway's container, after a reload too.
NBD has nothing that a server can give a client to show again, so a redial and a second guest with the same settings send the same bytes. A gateway must let in both or neither.

| Option | Why not |
|---|---|
| Record the first one's address or certificate. | Two guests with the same settings on one host share both, and a true redial may change its address. |
| Refuse every redial. | Every restart would take TCP guests' disks. |
| Admit nobody once the supposed redial has said goodbye. | It bars the first guest after the harm, misses a second that is killed, and keeps every guest that has outlived a restart from booting again. |

**A restored guest beside a later one that uses NBD, or is paused.** In QEMU 10.0.2's source, an NBD disk sends at most a flush when its guest leaves, so an idle guest and one that has left look alike.

| Option | Why not |
|---|---|
| Demand `--from` within a host. | That breaks release 2's documented migration, and both guests have the one attachment. |
| Demand a fresh `qemu-args`. | Whoever restores a guest may well run that too. |
| Read the address after `-incoming`. | `exec:`, `fd:` and `defer` serve both purposes. |

**Stale pages** while [no gateway is there to stop the guest](stale-guest-runs-on.md#what-is-left).
