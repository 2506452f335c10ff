# One check for many volumes

## The problem

Empty flushes made 63% of a fleet's messages, at 3.46 each. A gateway has 40 volumes on 160 groups, and word was shared only within a group, so hardly any check served two flushes.
On real machines with round trips of over 2 ms, a commit also paid for a check and two hails, and empty flushes filled whatever wire there was. And every pause of a group stopped the commits of all
the volumes that had a part in it, whether or not they had written there.

The rule has not changed: a flush needs word that the copies were there at most 2 ms before it arrived, dated from when its question was sent.

## What was built

1. **Homes.** A volume may name its hypervisor as it is created. Its last group then comes from a copyset that a hash of that name picks (`manager/src/decide/stripes.rs`). Nothing is recorded.
2. **Word by shard.** Reports and answers to checks list the stints of the group's copies. The lane keeps word for each stint, and a group has word if all its shards do (`gateway/src/shared_word.rs`).
   A report that a write is held now counts too.
3. **Waiting for word that is on its way.** A flush sends no check if writes or checks that have already left will bring its word. An empty flush also waits for any check of the same shards, and shares the next.
4. **A changing group is excused** for 75 ms, if the volume has no writes in it.

`testing/model/src/word.rs` checks the second, in 2.1 million states. It refutes each of these: a stint that outlasts a copy, a fence or a copy's joining; a report with stints from before its write; and word of only some shards.

## Messages

`holdfast-lab simulate-fleet --peak --instant-drives`, with 300 servers, 1,000 gateways and 40,000 volumes. Each is one run, of 800,000 flushes. A commit took 6.02 or 6.03 messages in all.

| | For an empty flush | Fullest drive ÷ mean | Volumes on a server: mean; most | Most of one gateway's on one server |
|---|--:|--:|--:|--:|
| Before, as published | 3.46 | 1.06 to 1.08 | About 1,600 | |
| Homes alone | 2.90 | 1.155 | 1,576; 1,661 | 40 |
| **Both** (`--hints`) | **0.26** | 1.157 | 1,576; 1,665 | 40 |
| With a fifth migrated (`--migrated 20`) | **0.89** | 1.157 | 1,576; 1,665 | 41 |

Homes do little alone. A home has eleven groups with three primaries, and the old lane could share word only within one of them.

With `--round-trip 4ms`, every commit's own report is too old. These are checks, hails and their answers, for a commit and its three empty flushes:

| | Before | Word by shard, and waiting | And homes |
|---|--:|--:|--:|
| 3 servers of one drive, 50 volumes | 8.1 | 0.3 | |
| 60 servers of twelve, 200 gateways, 8,000 volumes, 720 copysets | 17.3 | 18.0 | 5.0 |
| The same: commits that its guests got through in 100 ms | 13,500 | 13,900 | 19,100 |

## What stands in the way

**Beyond a round trip of 1 ms, most of a large fleet's commits still need a check.** The guest flushes only once its write is answered, two round trips after it was sent. So nothing that the commit has sent is fresh.
Another question to the same shards must be, and a gateway that makes 2,000 commits a second over 160 groups seldom has one, except in its home. That is most of the 5.0 above.

| Weighed | Why not |
|---|---|
| Date a report by when the primary heard its followers | That is still a round trip and a half before the flush. |
| Answer a write as soon as it is retained, so that its flush comes at once | Writes would succeed while the copies are gone. |
| Take a flush whose writes are durable for an empty one, and ask the home | It would succeed although the written group had gone, which today it cannot. |
| Let an append that is on its way stand for a hail | With one shard for each server, it would save about 30% of the hails (calculated). But a check would then wait for another group's drive. Not built. |
| A home that holds almost none of the volume | Its word would say nothing of the volume's copies. |

## Placement

A hypervisor's quarter of 40 volumes is 2.75 TB, and a copyset holds 3.07 TB on average. So a home is about one copyset, and one group could not be it. These are from a rough model of the placement alone.
"Slack" is how far a home's drives may be ahead of the mean, in volumes' shares, before the next copyset on the ring is taken.

| Hypervisors grow | Slack | Other groups keep off full drives | Homes of a hypervisor | Fullest drive ÷ mean |
|---|--:|---|--:|--:|
| Together | 40 | Yes | 1.03 | 1.30 |
| | 20 | No | 1.50 | 1.18 |
| | **20** | **Yes** | **1.15** | **1.15** |
| | 10, and 5% | Yes | 1.23 | 1.13 |
| One after another | 40 | Yes | 1.84 | 1.31 |
| | **20** | **Yes** | **3.14** | **1.16** |
| | 10, and 5% | Yes | 4.37 | 1.14 |

**What it costs.** Drives are provisioned less evenly, until the balancer moves groups by what they really hold. A server's failure touches no more volumes than before, but they are bunched:
each server is in the homes of about ten hypervisors, and touches all of their volumes. The same goes for the loss of a copyset.

## A changing group

A closed stream used to fail every flush of its volume. It now vouches until the earliest of three times: the end of its last liveness proof, 75 ms after it closed, and 200 ms after it began to owe an answer.

The 75 ms come from hung drives. Those close the stream only after 850 ms, the lane cannot tell that from any other closing, and promise 5 allows a second. A write that gets nowhere still holds flushes up after 50 ms, as the checker demands.
An empty flush whose check is late asks another of its groups, so a silent home costs its hypervisor's empty flushes 17 ms, and not a failover.

## What we got wrong

- We meant to key word by the primary's shard alone. A copyset's groups have three primaries, so a hypervisor would have needed three checks.
- Sharing across primaries loses an argument that had held by luck: a fenced volume heard `Closed` on the same connection as the word that it borrowed. So a fence now ends the stint.
- The first version moved an empty flush to another group whenever its stream closed. Two primaries that each reset the stream at its check passed it back and forth with no pause. A stream that has just lost a check is now left alone.

## What is left

- A volume that names no hypervisor gains only where shards are few. Cinder is not told the host, so there the creator must say. Placing a volume at its first attachment needs a new [body](moving-a-volume.md#the-design), since its new groups may have its id in a gap.
- Restores take no hint.
- Hypervisors that are filled one after another get about three homes each, by the model above. That run of the simulator (`--one-after-another`) was not finished, nor was one without hints.
- The balancer and rebuilds know nothing of homes. A group that they move takes about four volumes out of one, and we have not measured how that adds up over a year.
- Each of a gateway's lanes checks by itself, and the simulated gateways have one.
- The gain for maintenance and returns is shown only by tests of the lane. It has not been timed on real processes.
