# A reload keeps its connections, and is no shorter

## The problem

A reload with 2,000 volumes stalls every guest for 1.2 to 1.8 s, and the aim is 30 ms. It also ended every connection, so the kernel's NBD client lost its disk at each upgrade.

One profile on four crowded cores showed where the gateway's own time goes. It was taken with openings spread out, and before connections were kept.

| Part | About, in ms |
|---|--:|
| Stopping the lane, closing its files, and `exec` | 150 |
| Opening the directories, and getting a start from the managers | 100 |
| Taking the grants, and making 32,000 streams | 100 |
| Binding each volume's sockets | 140 |
| Admitting clients, and opening streams with a durable fence in each | Over 700 |

## Options

| | |
|---|---|
| Two processes at once, which hand over a volume at a time | **Only this can reach 30 ms,** since the first four parts alone take half a second. But servers, managers and the shared memory all take a gateway for one process with one start. It needs a new protocol and a model. Not built. |
| The new program keeps the old one's claim | No stream would need a fence. But the claim is what stops the old program's late messages, and reports are ordered by the start. Not built. |
| **Open the streams of volumes in use first** | Built. [The crate's notes](../crates/core/gateway/README.md#parts-and-rules) have the rule. |
| **Pass the connections on** | Built, for NBD without TLS. [The gateway's page](../docs/design/gateway.md#reloads) has the rules. |

## A kill at each point

A connection is passed on only if its client is owed nothing. So until the new program answers on it, its end is just what a restart was before.

| When | What is left |
|---|---|
| While the old program answers its last requests | As after any kill. |
| In `exec`, or before the new program has its grants | The kernel closes the connection. Bytes that had been read were never taken for a request, and the client sends them again. |
| The volume is rolled back or taken meanwhile | The attachment or the guest's note differs, so the connection is closed. |
| The client hangs up meanwhile | It is closed unread, since its requests could land on another client's later writes. |
| The next program is of release 3 | It closes what it does not know. An idle TCP connection is also sent in the way that it does know. |
| Some descriptors do not arrive | Nobody can say which is whose, so all are closed. |

The tests are `a_busy_connection_outlasts_reloads`, `a_connection_does_not_outlast_a_rollback_in_the_middle_of_a_reload` and `each_request_is_served_once_wherever_the_stream_is_cut`.
The other rows were only reasoned about, and the kernel's client was not tried.

## What it gained

`scripts/bench-changes --only reload`, on a quiet machine, with two reloads in each run. The two changes were not timed apart.

| The longest wait, in ms | First reload | Second |
|---|--:|--:|
| Before, three runs | 1,450–1,786 | 1,188–1,303 |
| With both, two runs | 1,720–1,909 | 1,319–1,589 |

**The stall is no shorter, and may be a little longer.** We had expected the volumes in use to pass most of the others. But this load gives a large share of the volumes a request during the first half second, which is the likely reason.
Only a host whose volumes are mostly idle can gain, and that is shown only by a count of messages: under 1,000 before a guest's first write, among 2,000 volumes.

## What is left

- The stall itself, which needs the first option.
- Connections with TLS or vhost-user still end.
- A guest whose connection was kept still counts as one that may repeat a write, as after a restart.
- The passed connections' format needs its golden values when release 4 is frozen, and the new rules have no planted bugs.
