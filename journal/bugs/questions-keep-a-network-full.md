# Questions about late answers kept a network full

## How it showed

300 servers on 150 machines were offered 100,000 commits a second, a fifth of what the bare program carries there. Within seconds a round trip took half a second.
A quarter of the servers proposed over 200,000 changes of their groups, and two minutes later they had not stopped. In a second run, 16,955 of 38,400 groups were not serving after 45 s.

## The cause

A stream that was late by 17 to 100 ms asked both followers for the route, every 100 ms. Each follower polled the primary, and answered with a route. So a late request cost
about eight more messages in every 100 ms, and the later the answers, the more traffic. Proofs of liveness that arrived stale, and roll calls for slow peers, added to it.
[An earlier fix](failovers-feed-themselves.md) had slowed the complaints, and left the questions.

The simulated fleet's network had no limit, so it could not show this. Its machines now can have one. With 15 servers that carry up to 40,000 messages a second,
each sent 27,745 a second for searches, and its guests made three writes.

## What was tried

| | Result |
|---|---|
| Wait four times the median round trip of the servers that answer | Searches fell from 17,800 to 1,440 a second on a thinner network, but guests got no more. The slowest machine's queue grew while the median stayed short. |
| Also twice a server's own round trip, and the slowest server's where a primary still answers | About 360 writes a second with no searches, and then a dip to 150 as many groups changed at once. |
| A challenge waits as long as the shard's peers take | Not measured by itself. With it, 24 servers kept 400 writes a second each. |
| A peer that is known to be slow gets a roll call at most every 1.8 s | Not measured by itself. |
| A ration of searches for each lane | Not built. It would slow the failover of a small cluster, in which every group is late. |

Only answers count towards these waits, so a dead rack lengthens none. One trial with a single drive for each server misled us: its drives had no room to list the volumes, and refused them in a loop.

With the first four, the real fleet carried the same 100,000 a second, with 41 moves for gateways in its run. Offered 380,000, it carried 270,000.

## Attacked by a separate model run

One slow server delayed the search for an unrelated dead one by 4 s, and the gateway's own pause by 5 s. Now one server counts for at most 200 ms or four times the median, and echoes from before a pause
do not count. The runs on real machines are from before that. Reading found no way for a flush to succeed on older word.

## What is left

- If most servers take 2 s to answer, a search can wait for 12 s.
- With a quarter of that capacity, simulated guests had got almost nothing after four seconds. That was before the change to roll calls, and we have not run it since.
- Real machines of uneven speed still make hundreds of needless changes a second.
