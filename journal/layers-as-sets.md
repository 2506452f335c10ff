# Layers as sets, and who may read a parent

**The problem.** Deleting a snapshot must merge layers while gateways read them, and a gateway may
not hear of it for a long time: attached volumes work with every manager down.

**Sets.** A reader names a set of layers, and the set may name layers that no longer hold anything.
Layers are merged only if every reader has all of them or none, so a merge changes no living reader's
answer and nobody needs telling. The manager keeps no tree: two layers have the same readers if they
share one and have equally many, which is all that it needs to find the next merge. The same sets give
changed blocks for free, as the layers that only one of two snapshots has.

A *deleted* snapshot's reader would see the merged data, so each read names the volume's shape, and a
group refuses an old one.

**A wrong first answer: clones name no shape.** A clone pins its snapshot, so it seemed safe to exempt
it, and that kept clones independent of managers. But the pin belongs to the clone, not to a gateway.
Pause a gateway with a read on its way to the parent; take the clone over, flatten it, delete the
snapshot; and the read returns the parent's later data, which may be another tenant's. We found this
by argument, not in a run. Asking a manager for the new shape would stall 200 clones whenever their
image lost an unrelated snapshot during a control-plane outage. Checking the clone's own group after
every read of a parent would add a round trip to each. So it checks only when the parent reports a new
shape: one extra pair of messages for each group and delete. `deposed-clone-reads-on` plants the old
behaviour.

Two more rules came from asking what a gateway that hears nothing would do.

- A clone of a clone keeps the chain it was made with, even if the one in the middle is flattened.
- A gateway's word that it has copied the parents does not release them: it may have been restarted
  since, and its successor be reading them. We first accepted that word only from the gateway's latest
  start. The simulator showed that this can wait for ever: a dead process's delayed request for a start
  makes the living one seem outdated. Now it takes two steps, and neither needs to know who is latest.
  "Copied" takes the parents out of the grant; "unused" can only come from a lane that has obeyed such a
  grant, and releases them.

**What is left.** Merges go downwards and only among sealed layers, so they never race a guest. The
price is that a volume never returns to one layer: what it overwrites afterwards is held twice until
the next merge, which `volume flatten` can ask for. Merging upwards into the writing layer would end
that, but needs a conditional write in the primary's order, and would move the large base instead of
the small change on top.

The parent's blocks are copied by the clone's gateway, not from server to server, because a checksum
is bound to the volume and only gateways make them.
