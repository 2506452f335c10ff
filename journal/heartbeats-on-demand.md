# Heartbeats on demand

## The problem

Every shard pinged every shard with which it shared a group ten times a second, and every lane pinged each of its primaries' shards
five times a second. On three servers that is nothing. Calculated for 300 servers with a shard for each of 12 drives, and 1,000
gateways of 40 volumes:

| | Links | Messages a second, for each server |
|---|--:|--:|
| Shard to shard: 64 peers each, pings and pongs | 115,000 | 15,400 |
| Lane to shard: 590 for each gateway, pings and pongs | 590,000 | 19,700 |

Peak load is about 45,000 messages for each server, so an idle fleet did three quarters of that. At 1,000 servers the first row stays
as it is for each server, and the second falls to 6,200. One machine could not even start 300 servers.

## Options

**One heartbeat for each pair of servers**, as first designed. A server has 768 peers among 280 other servers, so this saves under
two thirds, and half of the lanes' share. It also needs state shared between threads, and it says nothing of one stuck thread or one
broken connection. Worse, a pong is useful to a lane because it comes *after* any closed stream on the same connection. Not built.

**Slower heartbeats.** They spend the stall budget. Not built.

**Ask only when someone waits.** Silence matters to nobody until a request goes unanswered, and then the request was the ping. We
built this. The one exception is a flush with nothing to save, which sends nothing and must still stall within a second.

That second was split for the worst case: 550 ms for the primary to miss its followers, 400 ms for the gateway to miss the primary.
But a primary *knows* when it last heard its followers, so it now says so, and the gateway gets the rest: usually 700 to 900 ms. The
gateway's question is also what makes the primary ping its followers, so a shard has no mode of vigilance to enter or leave.

## What it costs

- The first flush after ten idle seconds waits for one or two round trips.
- A silent server is missed by idle groups after 4 to 8 s, not after half a second. Nobody waits for those, and a guest that wakes
  in that time stalls for as long as a busy one did.
- Followers no longer connect to each other until their primary fails, so a failover includes a dial.

[docs/scale.md](../docs/scale.md) has the simulated counts. The lanes' share is still the largest under load, and falls only with
fewer shards on a server or fewer groups in a volume.

## What else the large runs found

**Overload fed on itself.** On 24 machines whose network was nearly full, throughput fell to half of what was offered, with 6,347
proposals to move a primary for a gateway's sake. A stream that had waited 50 ms asked both followers for the route every few
milliseconds, and pinged as often, so lateness made traffic. But a follower holds the question and answers the moment that there is
news. Repeats now come every 100 ms, and the follower holds each until the next. [Many machines](many-machines.md) has the result.

**Repeats made duplicate swaps.** A proposal is repeated every 100 ms, and each repeat went to the next manager. That is harmless when
etcd takes 5 ms. After a rack's cut it has 7,680 swaps queued, so both surviving managers sent most of them, and a guest in the
simulated fleet waited 1,083 ms. A group's proposals now go to one manager, chosen by the group's number, for 450 ms at a time.

**After a power cut, primaries moved for no reason.** A gateway redials each shard at its own pace, so it often reached a follower
first, and complained of a primary that the follower could hear. Followers now ignore complaints for 1.8 s after they start.
