# Three lies that a hypervisor could tell

A gateway runs on a tenant's hypervisor, so nothing that it says can be trusted. Reviews and the fuzzer found three things that
servers took on its word. Each attack is now a test in `testing/fuzz/src/gateway/attacks.rs`, with a planted bug that restores it.

## "This group has lost my saved writes"

When a gateway opens a stream, it names the highest version that it was told is saved. A group with less has been rolled back, and
says that it is stalled. That is our last defence against drives restored from images. But any gateway could name any version, and
status would then advise the operator to accept a loss.

| Option | |
|---|---|
| Refuse only that gateway, and raise no alarm | A real rollback would go unreported. |
| Believe it when two gateways agree | A group may have only one gateway, and an attacker may have two. |
| **Sign what is reported as saved** | Chosen. The claim is then true whoever makes it. |

The signature goes out with every commit. Permits use HMAC-SHA-256, but a receipt covers only 20 bytes, so it uses SipHash-2-4 and
adds 8 bytes to the report. A forger gets one guess in 2^64 for each round trip, and each is logged. The receipt is checked only
when the version is missing from the group's history.

## "I cannot reach the primary"

If only the path from one gateway to a primary is broken, a follower takes over for that gateway's sake. Nobody can check the
complaint. In the test, a liar moved one group's primary every 0.4 s, and each move stalls the group's other tenants and writes to etcd.

| Option | |
|---|---|
| Relay the gateway's stream through a follower | No primary would ever move. But liveness proofs and flow control would have to cross the relay too, and a hostile gateway could then fill the links between servers. Not built. |
| A plain rate limit | An honest gateway with a broken path complains again after each hand-back, 13 s later. A limit that allows this does little, and one that does not stalls an honest guest. |
| **A budget, whose last takeover lasts until the budget refills** | Chosen |

A liar now gets at most 18 moves of a group, and then three takeovers in 14 minutes. An honest gateway is better off too: an hour
with a broken path costs it 8 takeovers, where it used to cost about 270. We first guessed 13 moves, forgetting that each short stay
ends in a hand-back.

What remains: if an honest gateway can reach only one of a group's copies, a liar in the same group can outlast that gateway's budget.

## "This write is a resend"

A resent write was never refused for lack of space, because it might have taken effect already. It used the drive's reserve, so a
gateway that called every write a resend could empty the reserve, and its neighbours' real resends would then wait.

Two changes close this. First, only a write that the guest was told had succeeded needs the reserve. An unanswered one may fail with
ENOSPC like any other, provided that whatever an earlier stream did with it is durable by then, since the guest may read it next.
Second, each volume may take only the remaining reserve divided by the drive's number of groups. This is the "dynamic threshold" by
which switches share their buffers (Choudhury and Hahne, 1998): the share shrinks as the reserve does, so any number of liars leave some.
A fixed share for each volume was the first idea, but no one figure suits both a 2 GiB test drive and a 15 TB one.
