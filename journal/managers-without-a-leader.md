# Managers without a leader

**The problem.** Guests are stalled from when a copy fails until its group's record has changed in etcd. A rack's failure
changes 7,680 records, and the same rack may hold etcd's leader and a manager. The whole stall has one second. An elected
manager would put a lease's expiry, and then a second election, after etcd's own.

**What we chose.** All three managers work all the time. Each keeps a mirror of etcd, plans from it, and writes by
compare-and-swap. Three rules keep that simple.

1. **A manager is never told whether its swap worked.** It is told a revision, waits for its mirror to get there, and plans
   again; a request is finished when the map shows what it wanted. Success, conflict, timeout and "applied twice" are then
   one path, so the rare ones run all the time. The cost is that each change must be recognisable afterwards, which is why
   a volume keeps its creator's token.
2. **Nothing waits to learn that an etcd member is dead.** Since a repeat is harmless, a transaction unanswered for 60 ms
   also goes to the next member. All three members are watched at once, and the first to deliver a revision wins. A mirror
   that stays behind a known revision is loaded again.
3. **Each swap is a nested transaction inside a batch of 120**, which fits etcd's default limit. A conflict costs only its
   own swap.

Without a leader nobody's view of who is dead is authoritative, and none needs to be. The copies decide who counts. A
manager starts a rebuild only if the group misses the drive too, and counts only time in which it was hearing from
others. The worst that a confused manager can do unasked is add a member that is then removed again.

**Measured.** Real etcd 3.4.23 and three real managers, with 300 stand-in servers (threads that speak the real protocol
and learn of the failure at once) and 38,400 groups. The time is from the failure until every surviving server has all its
new routes, so it leaves out detection and peering.

```
cargo test --release -p holdfast --test managers a_rack_fails -- --ignored --nocapture
```

Everything shared one 32-core machine and one disk with other heavy work (load average 40–90), so only large differences
mean anything. In milliseconds, median and range:

| | Tries | A rack fails | With etcd's leader and a manager frozen |
|---|--:|--:|--:|
| **As shipped**, four runs together | 25 | 351 (154–731) | 735 (445–1,489) |
| As shipped, etcd's data in memory (`TMPDIR=/dev/shm`) | 10 | 219 (185–450) | 458 (361–701) |
| One swap to a transaction | 5 | 24,488 (3,803–37,458) | 4,308 (3,631–6,675) |
| No second member asked for 2 s | 5 | 179 (168–189) | 826 (755–3,071) |
| A second asked only when no changes flow | 10 | 569 (208–870) | 837 (657–1,078) |

Batching is what matters. The aim of 500 ms for a rack held in 21 of 25 tries. With the leader frozen too, 3 of 25 took over
a second before any detection is counted, so **at full size the stall budget is not shown to hold**. The second row points to
the shared disk, but it needs measuring on machines of its own.

**A wrong guess.** The fourth row looked as if asking again was doubling etcd's work just when it had most, so we tried
postponing it while the watch showed progress. That is the last row: no better, in runs alternated with the shipped rule.
The fourth row had probably met a quiet minute. We kept the simpler rule, because without it one try in five took 3 s.

Also seen at first: 3,600 drives enrol and 38,400 groups are founded and healthy in 5–8 s. `status` takes 133 ms with 40,000
volumes, on the thread that also handles proposals. Creating them one at a time took 349 s, and more clients would not
help, because every creation swaps one counter. Putting several creations in one swap is the obvious cure.

**Things that were not obvious.**

- *Fresh health needs no clock.* Reports carry no time. A manager pings each server and counts only reports that follow
  the pong on the same connection. Otherwise `wait healthy` straight after a freeze answers from the dead.
- *A lagging mirror looks like a map that has gone backwards.* So a server that knows a later config only raises a doubt.
  The map is refused if a read of etcd begun afterwards still lacks it.
- *An empty transaction is not a barrier.* etcd may answer one from the member's own state, so ours holds a read.
- *A test that could not fail.* "No rebuild before the grace period" first checked that no group had four members. With
  the bug planted, the rebuild had started and finished, and there were three again. It now compares the members.
- *The worst advice came from status.* With etcd restored from a backup, the copies that knew better reported no route and
  were ignored, so status repeated the stale copy's complaint and suggested accepting a loss. A test on real processes found
  it. Any member's word that the map is old now comes first.

## With 300 real servers

`holdfast fleet` put real servers behind the managers, on a machine far too busy for it. [docs/scale.md](../docs/scale.md) has the
figures. It changed these things.

- **Creations share a swap.** All that wait, up to 100, are planned together and swap the counter once, without first waiting for the
  mirror to be current: the swap shows if it was not. 40,000 took 10–31 s from 64 callers, against 349 s from one. Leasing blocks of
  ids to each manager would let them work in parallel, but names would need a key of their own, and servers rely on ids being created in
  order.
- **Checking reports was most of a manager's work.** Each copy cost seven searches in trees, and the profile put 45% of the manager's
  time there even while it created volumes. Starved of cores, it fell so far behind that calls timed out. Each group now has a
  summary in an array. Managers that had little else to do then took 11–15% of a core each.
- **Every attachment sent the lane the routes of all its volumes.** Now it gets those of the volumes that changed, and asks for any other.
- **Two members' watches could pass revisions on out of order**, which the core takes for a gap, and answers by reading the whole map. We
  found that by reading, while looking for the timeouts, and do not know that it ever happened.

**Left open.** Attaching thousands of volumes at once to servers that are short of cores feeds on itself: each slow stream asks the other
copies and the managers for its route, and primaries move for gateways that only seem cut off. The command attaches in waves of 250,
which is a way round and not a cure. ([The primaries have since been dealt with](bugs/failovers-feed-themselves.md).) `status` still runs on the thread that handles proposals.
