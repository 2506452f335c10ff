# Trusting no hypervisor, and what TLS costs

With one shared secret, any hypervisor could do anything that a server or a manager could. A hosting company must assume
that a guest will one day break out of one. [docs/operating/security.md](../docs/operating/security.md) is the result; this is why.

## Choices

None of the alternatives here was built. They were weighed on paper.

**TLS always shakes hands, and only sometimes encrypts.** Loopback could have had a cheaper proof of its own. Then the
tests would run one way of authenticating and installations another. Now there is one, and bare frames take their keys
from the session.

**Handshakes have threads of their own.** Each makes one signature and checks two, and a power cut brings thousands at
once. The event loop kept only the last step, in which two simultaneous dials are settled.

**A permit is a MAC, not a signature or a table.** A table on the servers would need a manager after every restart and
move. A signature would let servers check without being able to forge, but a failover reopens every stream, and each
sealed read carries a permit too. The price is that a broken server knows the key.

**Permits do not expire.** Expiry would end what a former holder can do, but would also stop every guest once managers had
been away for long enough. We kept the guests running, and listed what is left open.

**Revocations are a set that only grows.** A versioned list of trusted authorities would have had to reach everyone before
a new authority could be used, and an old etcd would have undone it. With each authority endorsed by the last, nothing
needs distributing but the credentials, and lists merge in any order.

**A new credential is proved on the live connection.** Reconnecting is simpler, but every broken link between shards ends
an epoch.

## What went wrong

- Reading the manager as an attacker would found the worst hole, and it had nothing to do with volumes. A lane that
  reported a high revision made the manager conclude that etcd had gone backwards, and refuse the map. Hence the receipts.
- A stream was found by its id alone, and ids are small numbers. A permit at opening would have protected nothing.
- Moving handshakes to other threads broke simultaneous dials: the loser could still be on its way to the event loop when
  the winner was established, and then looked like a restart. The test for that caught it.
- No handshake succeeded at first. We assumed that the certificate library makes P-256 keys by default; it makes P-384.
- A hostile review then found more, among it that a migration's source stays a visitor until it says that it has left.

## The cost

`scripts/bench-encryption`, on a 32-core virtual machine: three servers and a gateway on loopback, drives in memory, 16
volumes, 3 s for each figure. The three columns took turns, three times; each cell lists the three rounds. The host was
not quiet. In the first round its CPUs were withheld for 126 s in all during the run that holds the last two columns.

| | Before TLS and permits | Authenticated, bare | Encrypted |
|---|---|---|---|
| 2,000 commits/s: p50, µs | 591, 527, 523 | 555, 635, 443 | 4,159, 751, 383 |
| p99 | 4,191, 3,423, 1,679 | 2,303, 2,703, 1,647 | 23,295, 2,847, 1,607 |
| 40,000 commits/s: p50 | 803, 551, 455 | 619, 523, 369 | 11,775, 947, 427 |
| p99 | 6,879, 1,807, 1,263 | 3,967, 1,967, 871 | 360,447, 3,983, 967 |
| Database, 10,000/s: p50 | 623, 607, 405 | 501, 595, 313 | 48,383, 999, 475 |
| p99 | 5,471, 4,383, 1,631 | 2,591, 5,183, 915 | 1,056,767, 6,719, 1,927 |
| Stream of writes, MiB/s | 854, 1,117, 955 | 857, 793, 1,332 | 254, 397, 839 |
| CPU seconds for each GiB | 7.5, 6.1, 7.2 | 7.6, 8.3, 5.2 | 16.7, 16.5, 8.1 |
| Stream of reads, MiB/s | 781, 804, 1,233 | 1,070, 598, 1,507 | 474, 764, 995 |
| CPU seconds for each GiB | 2.5, 2.5, 1.9 | 2.1, 2.8, 1.4 | 4.4, 4.2, 2.5 |
| 2,000/s under a flood of handshakes: p50 | | 1,119, 559, 433 | 2,719, 819, 511 |
| p99 | | 5,503, 4,191, 2,815 | 21,887, 4,735, 3,423 |

- **Bare connections show no loss.** Any difference from before is within the noise, which is large.
- **Encryption**, against the bare run of the same round and leaving out the first: p50 at 40,000/s was 1.8 and 1.16 times
  as long, and p99 2.0 and 1.11 times. The database's p50 was 1.7 and 1.5 times. Streamed writes ran at 0.50 and 0.63 of
  the speed, for 2.0 and 1.5 times the CPU. CPU for each commit says nothing here, because busy threads poll.
- **The first encrypted round collapsed.** The withheld CPUs are the likely cause, but that was not shown.
- **A flood** of 440 to 700 handshakes a second, which was all that the flooder could make, left p50 alone in the last two
  bare rounds and raised p99 1.6 and 1.7 times. A thousand real reconnections were not measured.

An encrypted payload is copied several times inside rustls, where a bare one is used where it lands. Its unbuffered
interface or the kernel's TLS would be the next thing to try.
