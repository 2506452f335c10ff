# Three questions that need many machines

One machine of 32 cores runs 300 servers and 40,000 attached volumes, but with next to no load and a tenth of the heartbeats. It cannot answer these.
The yardstick for each is `bare_commits`, on the same machines and at the same rate. [docs/scale.md](../docs/scale.md#measured-on-many-machines) has the answers.

1. **Does a server carry its share across a real network, with TLS?** On 6 and on 24 machines, with a server each. It does if Holdfast carries 80% of the most that the bare program does, and
   at half of that its p99 is within twice the bare one. Loopback has no network to be limited by.
2. **Does the whole fleet hold?** 300 servers of 12 drives in 15 racks, with 40,000 volumes that flush every 5 ms. Offer 2 million skewed writes a second, or 80% of what the bare program carries if that is less.
   Then a limp, a rack's cut, and the site's, with 1% of the drives dead. It holds if no promise is broken, guests are served within 30 s of the power's return, and only groups that lost two drives need an operator.
   The drives alone need 1.4 TB of memory, so the least is about a hundred machines of 32 GiB. It also settles whether a rack's failover misses its 500 ms on one machine only for lack of cores.
3. **If the network held that below 2 million, can fewer and busier servers carry it?** Fewer peers put more messages in each packet. Ask the bare program first, and run Holdfast only where that carries the load.

[docs/scale.md](../docs/scale.md#running-a-fleet-on-many-machines) has the steps.

## The rehearsal

Five addresses on loopback ran 10 servers and 40 volumes at 1,000 commits a second, through all the faults. The cuts dropped 10 writes and tore 4. Every volume was served 8 s after the return, by metrics that can be two seconds old, and no promise was broken.

It found two things. etcd checks a peer's source address, so the first host must be 127.0.0.1. And `holdfast bench` wanted 16M of each volume, which is 1.9 TB of copies, so it now takes 4M.

Loopback cannot show whether the staged faults work between machines whose clocks and speeds differ. So the 24 machines of the first question go through them too, before a hundred are asked to.

## What the machines found

Each figure is one run of 10 s. None of these had shown on loopback or in the simulator.

**The scheduler took jitter for a queue.** On six machines, at 2,000 commits a second for each server, where the bare program has a p99 of 11 to 25 ms:

| `94fee0f5` | p50, ms | p99 |
|---|--:|--:|
| As it was | 33 | 8,160 |
| No flow is classed as busy or bulk | 24 | 2,700 |
| And the links' gates are open too | 19 | 38 |

With all gates open and one shard saturated there were 434 takeovers, so the gates [were mended](sharing-under-delay.md), and not removed.

**Checks for empty flushes filled the network.** They now [take turns](empty-flushes-take-turns.md).

**Beyond 2 ms, a commit takes two rounds.** A write is answered when all copies hold it, and its flush then finds that word too old. To confirm that this is the cause, a trial build let word last 100 ms.
On 24 machines with no empty flushes, p50 / p99 fell from 36 / 81 ms to 12 / 47, and with them it carried 76% of the bare program's most. That weakens promise 5, so it was only a trial.

**At full size, questions about late answers kept the network full.** [That has its own entry](bugs/questions-keep-a-network-full.md).

## Our mistakes

- The second run at full size repeated the first, because a merge had failed to build and the old binary was copied. It cost about 115 core-hours.
- The run with faults was made at 50,000 commits a second, and not at 80% of the bare program's 468,000. A calm run at that rate came afterwards, and was an overload.
- On 24 machines Holdfast was offered at most 56% of the bare program's most, which had been 175,000 and 228,000 on other machines.
- The third question was not run, since the bare program carried less on 6 and 24 machines than on 150.
