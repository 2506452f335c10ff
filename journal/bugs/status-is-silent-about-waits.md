# Status was silent about waits, and about two servers under one name

**How it showed.** A snapshot stayed pending for a quarter of an hour, and `status` said "Healthy". A gateway's log told the operator to ask `status` why its guests
were waiting, and if the fault was in that hypervisor's network, `status` knew of nothing. Two servers with one name made it flap, and it never said why.

**The cause.** `status` listed faults of drives and groups. It did not look at who was waiting.

**The fix.** `diagnosis/waits.rs` starts from the other end. Gateways already report their most stalled volumes, so any that has had no answer for ten seconds is a critical
problem, whatever the cause. The cause is then narrowed down: a group, a handover, room, or else the way from that gateway. Every unfinished state in a volume's record or
report gives a note that names what is awaited: a pending snapshot, an attach or a resize, a detach, a handover, and a change that is not yet saved. Those are notes and
not warnings, because the map does not say how old they are, and nearly all last a moment.

Two servers with one name displace each other's connections, so a manager hears two sets of drives in turn from one shard. It names the server once a set has come back
within ten seconds (`twins.rs`). From then on it does not take the other machine's drive in the same slot for a replacement.

**What was left.** Before the first set had come back, that second drive passed for a replacement, which was [fixed later](twin-server-passes-for-a-replacement.md).
[More waits](some-waits-go-unnamed.md) were named later.

**Tests.** `snapshots::status_names_a_snapshot_that_stays_pending`, `status::a_guest_that_gets_no_answers_is_named_although_every_group_serves` and
`status::two_servers_under_one_name_are_named_and_neither_passes_for_a_replacement`, with the planted bugs `waits-go-unnamed` and `twin-passes-for-a-replacement`.

A second real server under the first one's name was also named, in one run of one.

**The cost.** `status` passes over the volumes once more.

**The review** asked whether a hostile hypervisor could keep the cluster from being healthy by claiming a stall. It can raise the problem only for its own volumes,
as it already could by calling one failed, and `healthy` does not depend on it.
