# Failure detection and failover

## The problem

Guests may stall for 250 ms when a server's process dies and 1 s when something goes silent or slow. A cluster that is
merely busy must evict nobody, and a wrong eviction must never cost data or leave a group needing an operator.

## Who decides

**Managers, from heartbeats** is the usual answer. A manager knows who is silent but not who holds what. Drop a copy while
one of the other two is secretly outdated, and the group is left with one vote. Making that safe takes a second swap
before serving (move the primary, then let it drop the dead copy), which doubles etcd's share of the stall.

**The copies, after a poll** is what we built. A follower that loses its primary asks the others for their standing, and
proposes one swap that moves the primary and drops it. A copy that is itself cut off gets no answers and deposes nobody.
Managers only batch the swaps, so any of them will do and none holds a lock.

## What counts as failed

The pings below ran all the time at first. [Now](heartbeats-on-demand.md) only a peer that owes an answer gets them, and
most failures are [noticed sooner](noticing-silence.md) than this table says.

| Sign | Rule | Why |
|---|---|---|
| Connection reset | Dead if not back in 30 ms | One reset must not move a primary; and in a power cut, survivors of the first few milliseconds should not evict anyone. |
| Pings unanswered | Dead after 450 ms | Leaves half the budget for etcd and peering. Only answers to our own pings count, so one-way cuts show at both ends. |
| One copy alone holds up the oldest write | It runs up a debt while it is over 50 ms late and over four times slower than the others; dropped at 450 ms | Catches a hung drive behind a healthy server, and one that is slow again and again. If all are slow, nobody is. |
| A drive request outstanding for 1.8 s | The drive withdraws its copies | The comparison above needs two other copies. |
| A gateway has not heard the primary for 450 ms, but the followers have | A follower takes over, drops nobody, and stays 14 s | Otherwise one broken path stalls that hypervisor until it heals. |
| Our own thread overslept | The time is excused | A server that wakes from a pause would otherwise accuse everyone. |

A drive that is dropped while running rests before it is counted again: not at all the first time, then from 3.6 s doubling
to 14 s. The drive keeps that score itself, since primaries change.

These rules catch only what is very slow. [Milder limps](limping.md) are found by the managers, which also keep them out.

We first judged drives only by writes in flight, and servers only by pings. The simulator found both holes: a guest that was
only reading waited 1.8 s on a slow primary, and a drive wiped behind a healthy server was never missed by an idle group. Now
a slow read makes the primary number an empty operation, so there is something to compare, and idle groups confirm each other
every 3.6 s.

## Stale reads

A lease that every failover waits out would alone use the whole budget. But a volume has one writer, which never goes back
to an older epoch, so a deposed primary is stale only for a gateway whose volume was taken over. Only a claim with a new
generation waits for the lease. The lease is renewed by ordinary acks, or on demand by a read, so idle groups send nothing.

## Measured

`holdfast stall --rate 27000` at 1f2da3d, on a quiet 8-core virtual machine with simulated drives in memory. That is half of the
54,000 commits a second at which the same cluster saturated. The longest wait of any request, worst of ten tries, in ms:

| Failure | On failure | On return | Budget |
|---|--:|--:|--:|
| None | 14 | 15 | |
| Server killed | 55 | 19 | 250 |
| Drive silent | 523 | 19 | 1,000 |
| Drive slow | 517 | 61 | 1,000 |
| Server silent | 499 | 17 | 1,000 |
| Rack silent | 478 | 27 | 1,000 |
| Rack silent, with etcd's leader | 474 | 23 | 1,000 |

etcd's election costs nothing here, because it is over before the silence is. This is three servers. For a rack of a 300-server
fleet, see [managers-without-a-leader.md](managers-without-a-leader.md): the swaps alone can take the rest of the second.
