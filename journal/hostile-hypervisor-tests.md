# Which test plays which of a hypervisor's attacks

Seven of the original reproductions encode wire protocol 12 by hand, so they can no longer connect, and show nothing. We compared each with the tests that its fix had brought.
Those check one core or one transport at a time. Only half of one script was played against real processes, and there with an honest source.

`crates/holdfast/tests/cluster/security/attacks.rs` now plays all seven against a real cluster. It uses the project's own types, so it moves with the protocol.

| Script | Test in `security::attacks` | How it differs |
|---|---|---|
| `hypervisor-reads-snapshots` | `a_hypervisor_reads_no_snapshot_and_keeps_no_permit` | |
| `hypervisor-keeps-old-permits` | The same | It also asks for a pass, which the script did not know of, and tries the stream that was open. |
| `hypervisor-redirects-a-migration` | `what_a_hypervisor_says_of_itself_misleads_no_operator_and_no_destination` | A gateway now registers a directory, so the same two lies go there. |
| `hypervisor-gives-a-huge-name` | The same | |
| `hypervisor-stalls-or-exhausts-servers` | `a_hypervisor_neither_exhausts_nor_stalls_servers` | The frame has 8 MiB and not 32, and may cost a server 128 MiB and not 256. Its lanes collect no answers at all. The neighbour must be served during the attack, but is not timed. |
| `hypervisor-starves-managers` | `a_hypervisor_does_not_starve_managers` | The neighbour may wait 20 s, since the suite shares its machine. With the bug the script gave up after 30 s. |
| `hypervisor-poisons-rebuild` | `a_hypervisor_does_not_number_a_rebuilt_map` | |

We switched on the fixes' planted bugs one at a time. These tests failed with `stream-reads-any-layer`, `detach-ends-no-permit`, `destination-uses-sources-uri`, `any-socket-dir-registered`,
`lanes-send-frames-of-any-size`, `memory-budget-for-each-lane` and `gateway-numbers-the-rebuilt-map`. They passed with `former-clone-reads-on`, `name-not-held-to-certificate` and
`gateways-share-one-pool-of-tasks`, because each of those attacks meets a second guard. So the test of managers has not been seen to fail.

We also brought a copy of the scripts' encoding up to protocol 15, and all seven then said kept.

## Every field

`every_field::` in `testing/fuzz` edits each message that a lane can send at every byte, and holds the heap to 8 MiB. We went through all that `from_lane::vet` admits, and found three gaps.

| Gap | Now |
|---|---|
| A move named a fixed serial, so nearly all were dropped before their fields were looked at. And nobody visited the attacker's volume. | They name the present serial, and the honest gateway visits. |
| A relayed answer matched no question, so the honest gateway never read its fields. | `of_an_owners_answers` |
| Notices end in the transport, where no core sees them. | The real cluster's test sends each field empty, huge and full of escapes. |

None of this found a bug. Reading the moves did: [a writer from the future](bugs/source-takes-an-unwritten-volume-back.md#two-more).
