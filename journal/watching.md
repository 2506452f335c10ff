# Watching without being in the way

## The problem

Operators need commit waits for each volume, and the threads that know them must never wait for an operator's tool. These choices
were made by argument. The cost is in the commit benchmark, which always runs with the meter on.

## Metrics: copies on a board, not shared counters

| Option | Why not |
|---|---|
| The library's atomic counters and histograms, updated on each request | Its histogram takes a lock, and a label lookup takes another. The cores would also need a dependency that the simulator has no use for. |
| The scraper asks each thread, and waits | A stuck thread hangs the scrape just when it is wanted. |
| **Each thread pins a copy about once a second, with `try_lock`** | Chosen. A stuck thread shows as `figures_age_seconds`. |

The meter is in the gateway's core, so both frontends get it, and it uses the time that the lane was already given.

## What is a commit, to a gateway?

The benchmark times from a transaction's first write. A gateway cannot see transactions. Timing from the first write since the
last flush would charge us for a guest's page cache, which writes seconds before anything is synced. Timing the flush alone would
show nearly nothing for write-through volumes, whose waiting is in the write. So it is the flush's wait plus the last write's.

A histogram records a wait only when it ends, so a total stall looks like silence. Hence `volume_stalled_seconds`.

There is no histogram for each volume in Prometheus: 40,000 volumes would make a million series. The dashboard has each busy
volume's p99 instead.

## The dashboard: no framework, and no Prometheus behind it

It has to work in the first minute of a new cluster and in the worst minute of an old one. So gateways add a second's summary to the
report that they already send, and each manager keeps five minutes. Events are the difference between one second's reports and the
next's. They are not in etcd, which a rack's failure keeps busy enough. The price is that a manager forgets them when it restarts.
