# The host that flattened a clone could change that clone's snapshots

Reproduction: `known_bug_a_host_that_flattens_a_clone_can_change_that_clones_snapshots`.

**How it showed.** A hostile hypervisor was flattening a clone. It wrote bytes of its own into layer 0, and another tenant's clone of that clone's
snapshot read them. It could also say that it had finished without copying anything, which turned the snapshots' inherited blocks into zeros.

**The cause.** Layer 0 lies beneath every snapshot of a clone. Servers could not check what went there, nor managers that it was complete.

**The fix.** The gateway now only carries the copies (`map/src/copy_up.rs`). The parent's primary attests to what it read, the clone's primary
writes nothing else, and it signs receipts that cannot pass over a block. Managers want the sum of the last receipts.

| Option | |
|---|---|
| Refuse to flatten a clone that has snapshots | It takes away the only way to free a parent without losing those. |
| Let older snapshots keep their parents | Likewise, and the layers would no longer form a tree, which merging relies on. |
| Copy from server to server | Servers know only their own groups' routes. It would be a second reader of sealed layers, with its own failover. |
| **Signed reads and receipts** | Chosen. They need no new state on any drive. |

**A second way in**, found while writing this. A new clone's groups have no seal yet, so its host could write plainly in layer 0. That showed in later
snapshots until a flattening wrote over it. A clone's permit now allows only copies there.

**The review** found that any permit to read a parent could ask for attestations, which cost a shard a SHA-256 of every byte. Only a flattening
clone's can now. It asked about a chain whose parents differ in size, which now has a test, and whether a copy can be replayed into layer 0 after a merge.
It cannot: a merge's task carries the end of the permit, and waits until that is in the fence.

**Tests.** `flattening::` in `testing/fuzz`. The planted bugs are `any-copy-up-believed`, `receipt-spans-a-gap`, `copying-taken-on-trust`,
`clone-writes-in-layer-zero` and `flattening-never-ends`.

**The cost.** Wire protocol 14. Each copied block is hashed twice on the shards' threads, and each write carries up to 22 KB of proof. An empty
mebibyte now takes a replicated operation, and not only a read. On an overloaded machine, in one run each, a clone of 8 GiB of holes took
8.5 s against 0.6 s. A clone's permits are longer by its list of parents.
