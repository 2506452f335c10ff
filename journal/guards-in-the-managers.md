# Only the command line guarded the last good copy

**How it showed.** A block had rotted on two copies, and the server with the third was switched off and drained. `holdfast remove` refused. `POST /v1/servers/NAME/remove`
succeeded, and the server erased its intact copy when it came back. That broke promises D8 and C8. [An earlier fix](bugs/first-removal-gives-blocks-up.md) had left that check to the API's caller.

**The cause** is a class: a check that a command makes between two calls protects no other program, and is stale by the second call. So we read every command and the whole client.

| Check | Was | Is |
|---|---|---|
| A removal gives up no block unasked | In the command | In the managers, on reports written after the request. `?give_up_blocks=true` |
| A removal follows a drain, which [takes the vote](bugs/removed-server-keeps-its-vote.md) | The command drained first | The managers refuse a drive in service, unless it is dead |
| A delete takes no snapshots unasked | In the client, twice, with a revision to close the gap | In the managers. `?with_snapshots=true` |
| A delete that will be refused detaches nobody | The client's own copy of the rules | It asks `GET /v1/volumes/V/deletable` |
| A rollback goes to the snapshot that was meant | The client looked again | The request carries the snapshot's `id` |
| Nobody revokes their own credential or its authority | In the command | In the managers |
| `discard_newer` goes with no other switch | In the argument parser; the API ignored the others | In the managers too |
| A limit that is not named stays | The command read, merged and wrote | [In the managers](requests-mean-what-they-say.md) |

The managers already had the guards of `drain`, `maintenance`, `accept-loss`, `trust-survivor`, `map confirm`, `map rebuild`, `resize`, `flatten`, `snapshot delete`, `gateway evacuate` and
`gateway remove`. Only a gateway knows whether a volume is in use, and it refuses a detach whoever asks.

**What stays in the commands, and why.**

- `--yes` and the question before a rebuild. A call to the API is the answer to that question.
- Waiting, as for a drain or a maintenance's handover. No call waits.
- `credential revoke --superseded`. Its checks choose serials from the authority's folder, which no manager has. The API has no such sweep: it takes serials by name, as `credential revoke SERIAL` does,
  and that must work on a stolen credential that is in use.
- The commands always send `holdfast-seen`, `id`, `token` and `agreed`. Those make a late or repeated try harmless. They stay optional, since requiring them would break every program that makes one try.

**Options not taken.** `?dry_run=true` on the delete would have spared a route, but a program that sends it to a release 1 manager deletes the volume. A `GET` cannot.
Requiring a drain of dead drives too would have been one rule fewer. But a dead drive's vote is dark already, so nobody would gain from that break.

**The tests** are `api_guards::`, `corruption::a_removal_gives_up_a_block_only_when_it_is_told_to`, and the manager's `erasure::` and `arguments::`. The planted bugs are
`removal-gives-blocks-up-unasked`, `removal-needs-no-drain`, `delete-takes-snapshots-unasked`, `rollback-takes-a-later-snapshot` and `caller-revokes-itself`.

**The cost.** A removal waits for a round of reports, and for up to 2.5 s if a server has only just gone silent.

**Attacked by a separate model run,** with curl alone. Every operation refused an unknown query parameter, and every change an unknown field. No spelling of a delete took snapshots unasked.
A removal was refused for a last good copy, for a server in service, and for a drained one until it had handed on its votes.
But `DELETE` with `If-Match: "nope"` deleted its volume: HTTP's own guards passed as headers that are not ours. A change that carries one is now refused.
