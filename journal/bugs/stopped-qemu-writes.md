# A stopped QEMU's old write landed on a flushed one

Promises B1, G2, O4 and O5. A separate model run that tested guests found it, with a real QEMU.

**How it showed.** A guest migrated within its host with a write in its ring, and wrote that block anew. The gateway, which was in a container, reloaded. The source redialled, and the older write was done again.
[A destination that never ran](unstarted-destination-writes.md) and [a source that kept the volume](stopped-source-keeps-the-volume.md) had the same cause.

**The cause.** `vhost_user_blk_connect` starts the rings if the guest's driver had, and does not ask whether the guest runs. A later `cont` sends nothing, since they run already. The gateway took whatever it found for a live guest's.

**The fix** is [one rule](../../docs/design/gateway.md#stopped-guests): a found request is no sign of life. The device says what it knows as a `Life`, and `takes_found_requests` decides.

| Considered | |
|---|---|
| Hold all found requests until the guest offers another | A guest with one request in flight would hang at every reload. |
| Hold a destination's until its source has gone | Our first plan. But a source can go on, write, and quit first. The model finds that without `DestinationsWaitForLife`. |
| Have the holder end a migration whose source runs again | QEMU puts off the end of logging while a guest is paused, so that could end the next migration. |
| Time the start after a redial | A guess. Instead the gateway asks a question on the back channel, which QEMU answers only once its redial is over. |

**What we got wrong.** A separate model run that tested the fix showed that a destination's guest hung for good if it waited for the held requests, and made no other. QEMU has nothing more to tell, so a thread now watches the guest's memory meanwhile.
It also showed that a count of requests, which we had left in the ring at each stop, passed for life after a visit to release 2. That count is gone, and a destination that release 2 has served waits for a sign too.

**The cost.** Such a guest waits at least 1.2 seconds, and at worst while all its memory is read twice. While it is paused, that reading goes on, and takes much of a core. Neither was measured in a large guest.

**Tests.** `stopped::` in the gateway, `tests::migrations::` in the vhost crate, `holds_when_a_stopped_process_redials` in the model, and `migration::redials::` with Linux.
The planted bugs are `vhost-redial-passes-for-life`, `found-write-lands-late` and `found-write-keeps-the-volume`.
