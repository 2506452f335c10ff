# A cluster on one machine

`holdfast local` is what every test, benchmark and first-time user runs, so its mistakes would look like the system's.

## No supervisor

A daemon that owns the children would know exactly who is alive. But tests kill and freeze processes by pid, and kill the
launcher too, and a supervisor is one more thing to be in the wrong state afterwards. So there is only a directory. A pid
file holds the process's start time and the boot id as well, against reuse. A process with SIGKILL pending counts as
stopped, since `kill -9 PID; holdfast local start` must work however quickly it is typed.

A power cut freezes all its victims before it kills the first. Killing them in turn would let the last see the first one's
sockets close and start a failover, which no real power cut allows.

## Ports

They must survive restarts, and dozens of test clusters run side by side, many of them stopped at any moment.

- Binding port 0 gives ephemeral ports, which any outgoing connection may take while the cluster is down.
- Probing for free ports below that range fails in the same way: a stopped cluster's ports look free.
- A loopback address for each cluster (127.x.y.z) needs no coordination at all, but tools and proxy settings expect
  127.0.0.1.

So a cluster claims blocks of 32 ports with links in `/tmp` that point at its directory. Removing the directory frees them.

## An etcd member that has forgotten

Raft assumes that a member remembers. Started on an empty directory, etcd can bootstrap again under the same id, and it
and one lagging member are then a majority without the last committed change. `local start` notices a missing log, or a
directory whose stamp is older than a copy kept outside it. It then has the other two remove the member, adds it back as a
learner and promotes it; without both of them it refuses. That took 0.25 s and 3.6 s in two tries (etcd refuses changes
for five seconds after a member connects).

The first version stamped a member before launching it. The very first run then killed all three within 50 ms, for an
unrelated error, before any had written a log; all three looked wiped, and the cluster could never start. Now a member is
stamped only once it has a log.

What escapes: a copy taken since the member's last start, restored after it was killed behind `holdfast local`'s back. And
on many machines the procedure is the operator's ([install.md](../docs/operating/install.md)).

## etcd is not quite idle

Our own processes should idle under 2% of a core. etcd 3.4 does not, with an election short enough for the stall budget.
Three members with TLS, 10 s each, on a busy machine:

| Heartbeat / election, ms | 20 / 150 | 30 / 150 | 50 / 250 | 100 / 1000 (etcd's default) |
|---|--:|--:|--:|--:|
| % of a core, for each member | 2.9 to 3.6 | 2.5 to 2.8 | 2.3 to 2.8 | 1.4 to 1.7 |

Only the default gets under 2%, and its election alone would use up the whole second that a silent rack may cost. We keep
20 / 150.
