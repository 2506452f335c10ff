# Witnesses: a staggered power cut, and a lone survivor

## The problem

Two scripts on real processes showed it.

- One rack lost power a second before the others, and one server of another rack never came back. Half of the groups then waited for an
  operator. Each had dropped a copy in that second, and was left with one restarted voter, which could be an old image.
- Two of a group's drives died while the third kept running. It was proven, and yet answered no read until it had been copied whole,
  which takes half an hour at real size.

Both need a drive that holds every write since some point, and nothing before it. [protocol.md](../docs/design/protocol.md#witnesses) has the
rules. The alternatives below were ruled out by argument or in the model, and were not built.

## Choices

**The witness keeps data, not only versions.** After a cut the witness is often ahead of the copy, only because the copy lost its cache.
That looks exactly like an image from a moment earlier. A witness with only versions would have to stall in this ordinary case, or be told of
each write only after both copies had flushed it, which doubles the commit wait. With the data, the copy simply takes what it lacks.

**The witness does not sync or activate.** Our first design had it pull the unsettled tail and activate like a copy. Then a cut in the middle
of peering could leave it activated in an epoch that the voter had not reached, which again looks like an old image. Activating it last would
have added a flush to every failover. Instead it vouches only by the operations that it holds, and the primary gives it an empty one at once.
The price is that it can repair an image only from its own last epoch. An older image is exposed, and that group has lost two drives.

**The record remembers past terms.** Between the change that names a witness and its first write, the witness knows nothing. A rack's 7,680
changes take 0.4 s, so in a staggered cut this is no corner. Without past terms the model finds at once a single lost drive that needs an
operator. Putting a version in the proposal does not work, because a follower's poll binds nobody and the old primary may save more afterwards.

**Two standbys in the copies' own racks, not one in a fourth rack.** When racks go dark in random order, a fourth rack is already dark for
half of the groups that are serving from two. Of two standbys in the racks of two copies, one always has power while the group can serve,
and it needs no fourth rack. The price: if a whole rack is destroyed while a copy is out, and it held both a copy and the witness, the group
needs an operator. Letting a manager choose at the moment of failure was rejected because managers learn of silence three seconds late.

**A lone survivor reads under a manager's lease, and drops nobody.** The obvious design drops the silent two in etcd and needs no lease. But two
racks that blink, followed by the survivor's death, would then need an operator although two good copies are back. For the same reason writes
wait for the managers' ten seconds before they resume on one whole copy. Two copies that fall silent together are usually a power cut in progress.

That left a risk which the old stall did not have. If two racks stay dark for longer, writes resume on the survivor, and it could then die before
another copy is whole. Managers have since learned to [wait for dark racks](waiting-for-dark-racks.md), which makes this rare, and
an old copy can now [succeed the survivor](losing-a-lone-survivor.md).

## What we got wrong

- A witness that ran out of room left the epoch, which freed its credits, so it had room and was taken back. The simulator counted 800,000 such
  rounds in 30 seeds. It now stays away for a minute.
- Managers at first replaced any standby that they had not heard from, so a manager that was itself cut off changed healthy groups.
- In one simulated fleet a group that had lost one drive still waited for an operator. Two racks can go dark within a tenth of a second, after a
  copy has answered and before the standby beside it is asked. So the copies are now asked again before they are counted without a witness.
  That cause was found by reading, not by a trace. The seed passes now, but the change also alters its course, so that proves little.
- A gateway must not remember the epoch of a stream that was opened for reading. No copy has activated it, so a restarted survivor may use a lower one.

## The model

`testing/model/src/witnesses` checks ten rules within six sets of bounds, of 0.3 to 2 million states each, and each rule has a test that fails
without it. One larger search, of 19.7 million states with a lone survivor and three changes of the record, also passed. Leases, merges and
room are left to the simulator's `witness` profile.

## What it costs

Nothing on the commit path while three copies are counted. Each drive keeps about 21 more routes, and reports them to the managers. A failover
opens connections to standbys, which then stay open. [scale.md](../docs/scale.md) has the counts.
