# Fuzzing, and clients that starve others

Guests, QEMU and hypervisors are not trusted, overflow checks are on, and a panic ends a process that other tenants need. The random
tests that we had know nothing of coverage, and none let a gateway with genuine permits say whatever it liked.
[testing/README.md](../testing/README.md#fuzzing) describes the targets.

## How

- **libFuzzer without cargo-fuzz.** The coverage flags work on stable Rust. `scripts/fuzz` gives them to the workspace's crates alone,
  so other crates are not rebuilt, and are not instrumented either: the TOML and X.509 parsers are fuzzed nearly blind.
- **Serde in place of `Arbitrary`.** One deserializer makes any message from any bytes, with numbers mostly small or at an edge. No
  shipped type needs a derive, and a new field is fuzzed the day it is added.
- **A small cluster of its own, and not the simulator,** because every input starts a new one. A short input takes about 11 ms.

## The runs

`FUZZ_JOBS=N scripts/fuzz TARGET 10m`, on 32 cores with a load average above 100. Edges include those of setting the target up.

| Target | Processes | Executions | Edges | Last run |
|---|--:|--:|--:|---|
| `nbd` | 2 | 3,248,653 | 903 | Ten minutes, clean |
| `vhost` | 3 | 370,858 | 1,401 | Ten minutes, clean |
| `frames` | 2 | 476,401 | 9,307 | Ten minutes, clean |
| `gateway` | 6 | 168,666 | 20,880 | Ten minutes, clean |
| `config` | 2 | 4,492,700 | 5,874 | Ten minutes, clean |
| `backup` | 3 | 278,420 | 13,082 | Ten minutes, clean |
| `disk` | 3 | 594,562 | 5,855 | Ten minutes, clean, after three runs that each found a defect |

## What it found

| Target | Defect | Now |
|---|---|---|
| `gateway` | A visitor or owner that reports 2^32 - 1 clients overflows a sum, and so kills any manager that lists the volume. | The sum saturates. |
| `gateway` | A gateway can claim that a group has lost writes, and status calls the group stalled. | Not fixed: only the gateway can know. [Security](../docs/operating/security.md#the-threat-model) owns up to it, and the target excuses that alarm. Other tenants must still be served. |
| `backup` | A backup whose group names a drive that it lacks is restored, and then kills the manager. | A restore checks references and counters first. |
| `disk` | A forged page makes every census find more maps lost, so the store rewrites them for ever. | The drive fails after 64 in a row. |
| `disk` | A forged image leaves no free block for a map, and an assertion ends the server. | That drive fails alone. |
| `disk` | A grave with the last number overflows the next. | The image is refused. |

The last four need forged checksums, or a bug of ours that writes nonsense under right ones.

## Release 2's parsers

`scripts/fuzz` had not linked since the command gained a build script, which it instrumented too. The suite replays the corpora without
that script, so nothing noticed. Five targets were then added, and each ran for 15 minutes in one process, at a load average above 200.

| Target | Executions | Edges |
|---|--:|--:|
| `records` | 137,379 | 11,655 |
| `stream` | 146,252 | 1,374 |
| `text` | 79,895 | 8,159 |
| `image` | 31,587 | 674 |
| `calls` | 6,767 | 37,309 |

Those runs were clean. An earlier one of `text` found that a guest's note from release 1, with a name that release 1 could not have written,
was replaced by a line that read differently. It is now refused, like any other line that cannot be read.
`calls` is far from exhausted, and no bug was planted to try any of the five.

## How much a clean run means

Two bugs were planted, and the answer is: less than the table suggests.

| Bug | Found by fuzzing? |
|---|---|
| `vhost-end-unchecked`: a request may run past the disk's end | Not in 109,100 executions from nothing. In 423, from one valid read of the last sector, which is now a seed. |
| `write-extent-unchecked`: a primary takes a trim with an impossible extent | Not in 18,345 executions from the corpus, nor in 5,622 from a seed that writes. |

An input written for the purpose fails each target, and the suite replays both. A seed that writes, trims and reads also added 54 edges to
the 20,726 that `gateway` had found alone. At 50 executions a second that target is far from exhausted: give it hours, and seeds.

Not fuzzed: messages between servers and from managers, which are trusted; TLS; the HTTP API's bodies; and `unsafe` code under a
sanitizer. A `--config` file is parsed, but no process is started from it.

## Starvation

Tests already had NBD clients that never listen, a QEMU that stops in mid-message, garbage and loiterers on every port, and a
crowd at the wire's. `starvation::` adds lasting floods by NBD, vhost-user and the wire, which passed unchanged, and two that needed fixes.

**Seats.** A client that asked something every few seconds kept its HTTP connection for ever, so 16 of them shut out every scraper,
and 1,024 every operator. Now a newcomer displaces the oldest stranger of the address that has the most.

**Descriptors.** QEMU shares its eventfd's flags with us, so it can make a write block, and looking first would be a race. The kernel's
own signal never blocks, so an empty AIO read raises it. What that adds to an interrupt has not been measured. Closing can block too:
a lingering socket takes as long as its owner likes, even if it was never received. So those closes go to a thread, and NBD's sockets
refuse descriptors. The same thread now does the last close of a guest's memory, which frees all of it.

A second reading of `ring/unanswered.rs` went through a kill between each pair of stores, heads offered twice or out of range, the
wrap of positions and the dirty log, and found no defect.
