# A hypervisor kept its permits for ever

**How it showed.** With nothing granted to it any more, a hypervisor rewrote a volume that had been detached from it, and the next guest
read that. With a deleted clone's permit it read data that the parent got afterwards. A former peer in a migration could still flood
the other hypervisor through any shard.

**The cause.** Servers judge a permit with no manager, and nothing told them that a grant had ended. Only the next holder's first
stream fenced the last one out. A permit to read a clone's parent named no shape, so its holder chose one.

**The fix.** Every change to a volume's record passes through `layers::with_tasks`. That now works out which permits have ended, and
sends it to the volume's groups with the task that seals layers. [The wire's README](../../crates/base/wire/README.md#when-a-permit-ends) has the table.

- An attachment ends by raising the fence to `Claim::end_of` its generation, which no gateway may claim. Its open stream is closed.
- Ending an export raises the shape, as deleting a snapshot does. Both now reach the groups even if nothing is to be merged.
- Permits to read a parent, or to flatten, name their shape. The fence has a `least_shape`. It rises when a snapshot that was ever cloned
  is deleted, or a flattening ends. A merge carries it too, so it is durable before any later data moves.
- A lane that is relayed something by a stranger tells the shard to refuse that gateway's older permits.
- A forced detach does not wait to be saved. So a rebuild of the map that finds the generation ended in a fence now detaches the volume.

| Option for a parent's permit | |
|---|---|
| Good in one shape only, like an export's | Every deleted snapshot would make every clone of that volume wait for a manager. |
| End it when its clone is detached | Each detach of a clone would rewrite the record of a popular image, and interrupt all its other clones. |
| The clone's own group signs that the clone is still attached | It needs two new signatures on the read path, and does not cover a flattened clone. |
| **End it when a cloned snapshot is deleted** | Chosen. Until then it opens only bytes that were granted, and that cannot change. |

**The review** found that an export of a clone's snapshot had an export's rights in the clone's parents too, which outlived it and showed where
their later snapshots have blocks. It now has only a clone's rights there.

**What it cost.** The wire protocol is 13, the map's format 8 and the drives' format 7. Each detach now writes a fence in each of the volume's
groups, and changes its record at least once more. After a forced detach, a guest whose gateway reaches no manager gets `EIO` at once, and not
at the next attach. A clone whose gateway reaches no manager, just when another cloned snapshot of its parent is deleted, waits for one.

**What is left.** The command does not wait for the groups, so a permit outlasts it by a moment. A former clone's host could also read the same
unchanged snapshot until that was deleted. A host that was flattening a clone wrote beneath that clone's snapshots, and servers could not check what.
A visitor stayed one until it left or was dismissed. Those three were fixed later: [the parent](former-clones-host-reads-on.md),
[the flattening](flattening-host-changes-snapshots.md) and [the visitor](visitor-stays-until-dismissed.md).

**Tests.** `old_permits::` in `testing/fuzz`, and `map_rebuild::a_detach_that_only_a_fence_remembers_is_kept`. The planted bugs are
`detach-ends-no-permit`, `ended-stream-stays-open`, `unexport-ends-no-permit`, `former-clone-reads-on`, `flattening-never-ends`,
`former-peer-relays-on` and `rebuild-revives-an-ended-attachment`. A detach now shuts a gateway out before a seal does, so `seal-ignored`
has a new test, with a holder that is still attached. So has `old-claim-accepted`.

**The original script**, `hypervisor-keeps-old-permits`: kept in the last 3 runs of 3, and in none broken. The script encodes the protocol by hand, so it was run from a copy whose encoding had been brought up to date. Runs in which that copy could not yet decode a later change to the protocol were "not reached", and are not counted.
