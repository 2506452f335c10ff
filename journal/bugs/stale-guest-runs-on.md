# A guest that arrived without its last pages ran on

Promises B3 and O4. It is what [the fix for a lost dirty log](lost-dirty-log.md) left: such a guest lost its disk, but could act on its stale memory, and its source was given up.

**The fix.** In QEMU 10.0.2's source, `vm_start` starts the devices before the processors, and `vhost_user_set_vring_enable` waits for a reply. An error is only logged. So the gateway never replies to a guest that may be stale, and a mark in the rings has the next gateway do the same.
The source still has all of its memory and the volume, and can be continued.

**The cost.** That QEMU hangs, monitor and all, until it is killed. We had rejected this before for that reason; data comes first.

## What is left

The guest runs if the destination's gateway is away too, as in a migration within one host, or if that ends while QEMU waits. It is stopped when QEMU redials. QEMU before 8.2 waits for no reply, so there the guest only gets errors.

No back end can prevent that at a bearable cost:

| Way | What the source shows |
|---|---|
| Refuse the start. | `vhost_user_blk_set_status` asks nobody while it is not connected. |
| Fail the save. | `vhost_virtqueue_stop` ignores a failure, and a device that is not connected is not even stopped. |
| Fail the load. | `virtio_load` checks only the used index, against one that QEMU read from the same ring after the gateway had gone. |
| Mark pages in advance. | One may be sent before the gateway changes it. |
| Answer no read until QEMU has taken its pages from the log. | This is safe. But QEMU reads the log once in each pass, and cannot be asked to, so every read would wait for up to a whole pass over the guest's memory. |

**Tests.** `a_guest_that_arrives_without_its_last_pages_does_not_run`, and with Linux `a_guest_that_leaves_without_its_dirty_log_never_runs_and_a_reload_waits`. The planted bug is `vhost-stale-guest-runs`.

## Migrations with the fix

`holdfast-lab migrations --vhost-user` passed 100 migrations with its default troubles, 50 for each of seeds 1 and 2, on a heavily loaded machine. The guest read back 319,140 writes, and had all of 33,082 confirmed transactions.
One of them ended while the source's gateway was away, so its destination never ran and its source went on. Of 36 more that each killed the source's gateway, with seed 3, five did. None showed stale memory or an error.
A first run of seed 2 ended in its last migration, because its cluster's folder was deleted under it.
