# What an accepted loss leaves readable

## The problem

`accept-loss` used to restart a group from the best copy that answered, or from nothing. Whatever was missing then read as zeros or
as older data, with no error. We saw it by removing the three drives of one of a golden image's groups: its clones read zeros, and
the command had never named them, because it looked only at each volume's own groups. The simulator could not see it, since it gave
its verdict just before the operator acted.

The same command also served a very different case: two drives dead, and a third that has every saved write but cannot prove it.
Nothing is lost there, yet the operator was told that saved writes might be undone.

## The options

We reasoned about these, and built only the last.

| | Why not, or why |
|---|---|
| Write a "lost" marker into every object of the group | Merges, trims and scrubs would need no change. But a group at full size has 300,000 objects, a thin 256 TiB volume would add 16 million, and the group could not serve until all were written. |
| Record which layers were lost, and let them hide what lies beneath | A set of layers may go on naming a layer that has been merged away. The lost layer would then hide the rewritten blocks that had moved beneath it. |
| Record the config of the loss, and believe only later versions | Every block already carries its version, and an absent block has the lowest. It takes two numbers in the group's record and no work on any drive. |

The price of the last is that nothing may give an old block a new version. Two things did: a merge, and the flattening of a clone,
which would have shown the parent's data where the guest's own was lost. Each now has a rule and a planted bug.

A lone survivor does not use the open vote at all. The record names the drive as trusted, and its copy then votes like one that
has not restarted. So the group's history is unbroken, and gateways still refuse a survivor that lacks a write they know was saved.

## What we got wrong at first

- **An outdated copy can have missed a merge.** It keeps a layer that the managers believe is empty. A later merge would move newer
  blocks beneath it, where they would be hidden. Merges now name every layer between their lowest and their highest.
- **It can have missed a drop, too.** After 16 rollbacks a volume's set of layers takes in the dropped ones, to stay short. One that the
  loss had brought back then hid a block that had been rewritten and merged down. The sets of such a volume are now left as they are.
- **Flattening waited for ever** at a parent's lost block, so the parent could never be deleted. It now copies the loss.
- **The copied loss looked like damage.** We told an accepted loss from damage by a special version, which the copy in the clone did
  not keep. So scrubs tried to repair it, and a clone of that clone could never be flattened. The simulator found it. An accepted loss
  is now a kind of content of its own, `Content::GivenUp`.
- **Three drives that had each failed one flush looked like a lost group**, although a restart cures that. Neither decision is now
  offered or accepted while a counted drive is starting, hung, cut off, or failed while it was open.

## What it costs

An outdated copy is mostly right, and by default all of it is withheld. `--keep-old-data` serves it, as a deliberate breach of the
first promise. Either way the old data is copied to the other members before the group serves, and keeps its space until it is
rewritten. Such a copy may also still hold a volume that was deleted while it was away, and that space does not come back.

Managers cannot tell when a guest has rewritten all that it lost, so a volume is listed until an operator dismisses or deletes it.
