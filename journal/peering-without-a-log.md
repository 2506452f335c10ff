# Peering and catch-up without a log

## The problem

After a cut, three copies hold different tails of a group's history, and a copy that was away may hold writes that the
others never made durable. They must become identical before anyone reads. A rack's failure does this to 7,680 groups
inside a 1 s budget, and a whole-cluster cut to all 38,400.

## Options

These were weighed on paper. Only the last was built.

**A log of recent operations for each group**, replayed to a lagging copy, with a full comparison for one that has fallen
off its end. That is two mechanisms, and the rarely used one is the one that matters in a disaster. It also needs old
payloads, or undo records, to take back a divergent tail, and the store keeps only the newest version of a block.

**Merge by highest version.** Simple, and wrong. A write that reached only the dead primary would come back with it, after
guests had read the older data: a block would change without a write.

**Compare each object's highest version.** Our first idea for finding differences cheaply, and also wrong. A copy that is
catching up applies live writes on top of stale objects. Interrupt it, and the highest versions agree while older blocks
differ. A digest for each object would fix that, but keeping one means reading the old version on the write path.

**A floor, and block comparison above it.** Each copy remembers a version, `settled`, that was durable on all counted
copies. Objects with nothing newer on either side are equal; the others are compared block by block, and the puller takes
the source's block even if that is older.

## What we chose

The floor. One mechanism (`replica/src/copy/member/{sync,pull}.rs`) does peering, catch-up, rebuild from empty and repair
of a damaged block, so the disaster path runs at every failover. It resumes without a bookmark, because what has arrived
no longer differs. A running copy's floor is a few milliseconds old; a restarted one's is at most a second of writes old,
since the note rides along with a write once a second, and is saved by itself only when the group falls idle.

The cost: a resumed rebuild reads again the maps of the objects it already has (8 KiB for each MiB, on both sides).

## Smaller decisions

- **An epoch is (config, round).** With one number from etcd, a whole-cluster start would need a swap for every group,
  several times over as servers arrive. The primary picks the round, so restarts cost etcd nothing per group.
- **Promises are not durable.** That saves a barrier in every failover. It is safe because a restarted drive reads the
  current config from etcd before it answers, and orders name a pledge that a restart forgets.
- **A joiner is counted first and votes later.** The starting design had the primary wait for a joiner from before the swap
  was proposed. A primary that restarts forgets that it proposed, and the swap can still land. Recording `counted_since`
  and withholding the vote until the copy has activated an epoch of that config makes the timing of the swap irrelevant.
- **The primary's own copy follows by message, like the others.** It costs a queue hop inside the thread. In return there is
  one path for applying operations, and a primary need not be the copy with the best history.
- **Only a route freshly read from etcd may create a copy.** Otherwise a primary cut off with an old config could recruit a
  drive that had erased the group and forgotten it, and serve beside the real primary.

## What we got wrong

The first draft let a lone, unbroken voter swap a silent copy for a recruit in one step. Review found that one restart
before the recruit activates leaves one vote and a healthy but uncounted copy, so an operator would have to accept a loss
that never happened. Now the recruit is added and activated first, and nobody is dropped until two others vote.

The first draft also compared a gateway's `saved` version with the head, which proves nothing once a later epoch has
written anything. Copies now keep where their last four epochs ended.
