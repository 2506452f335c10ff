# A second reading of the tests that release 4 changed

A separate model run, which wrote none of these changes, read the difference from release 3. It also compared the body of every Rust test by its name, so that moved files hid nothing.
It judged by reading, and ran none of the planted bugs. The checker and the simulator's excuses and remains are unchanged. In nextest's configuration, only the order of the tests has changed.

## Weaker

| Change | How | Outcome |
|---|---|---|
| `the_first_flush_after_two_copies_freeze_waits` | It excuses a first flush that is sent within 2 ms, as promise Q5 does. But the test sends it at once, so it would pass on word of any age. The second flush is a new check. | It also has a round that waits until the word is stale, in which no flush may succeed. |
| The model of witnesses obeyed `SecondReachesBack` in every search | The product has no such rule, so the older searches could have stopped checking it. | It applies only to changes within an epoch. |
| `a_small_fleet_keeps_its_samples` | The limit of 1.1 is the same, but it is waited for. An imbalance that passes is no longer seen. | Accepted: a former witness keeps its blocks by design. |
| `support::undisturbed`, in `gone_back::`, `trust_without_the_third` and one test of `corruption::` | It sets the scene up to 50 times, until no group has changed its members. The checks are the same, follow it, and are never repeated. But needless drops no longer fail these tests. | Accepted: they are not about drops. |
| `garbled_data_is_noticed_on_every_hop` | Its floor for each seed falls by a third, from 20 in 60 seeds to 40 in 180. It was changed after it had failed. | Accepted: the floor only shows that the fault occurs. The promises are checked on the old seeds and 120 more, against twice as many garbled messages. Release 3 gives 76, and the build that failed 81. |
| The fuzzer `records` | A route that is said in release 1 or 2 may lose its starts. All else must be equal. | Accepted: those formats have no such field. |
| The model's "two lost copies lose no group" | With a lone survivor, it also exempts a witness that was named after the drop. | Accepted: the one older search with both flags has one swap, and so no such witness. |
| The model's `proven` | It refuses more successors, so fewer are checked. | Accepted: the product's `exposes` refuses the same. |

## Deleted, each with its rule

| Test or planted bug | The rule that went | What stands in its place |
|---|---|---|
| `a_small_write_waits_for_a_barrier_unless_eight_in_a_row_have_been_slow` | Slow barriers let small writes go at once. | Two tests, which count frames, requests and waits at four speeds. Stricter. |
| `release_2s_command_finishes_by_a_release…`, and the planted `any-fillers-release-finishes` | Release 2's import ends with its hold. | One test that its command is refused, and one that no release makes a volume whole, with a planted bug. |
| `release_2_is_told_of_no_state_of_a_job…`, `for_a_server_of_release_2_it_is_purged…`, `a_ticket_waits_at_a_manager…` | Each held only while release 2 was active. | Three tests of a map that release 2 left. |

No other test or planted bug is gone.

## Stricter

| Change | How |
|---|---|
| `a_copy_rolls_forward_only_from_a_second…` | It expects the wait for the missing drive, and then the old stall. |
| `a_projects_restore_takes_no_volume_back_to_a_former_set` | It expected success with a volume left out, and now a failure. The reader made this change, and another model run found it stricter. |
| Cinder's `test_a_volume_does_not_move_away…` | It has real snapshots of the driver and of a backup, and two more cases. |
| `a_flush_waits_once_idle_drives_have_hung…`, `the_longest_owner_fits…`, `a_guest_that_hangs_can_be_asked_why` | Each demands one thing more. |
| `releases::` | It also repeats calls with old tokens, and one of its tests finishes the upgrade before the last cut. |
| The managers' `World::run` | It checks the indexes against a recount. |
| Five cluster tests that never called `finish` | They now look for crashes. |
| Eleven planted bugs of the commit path | A directed test must catch each, and the simulator still must. |

## As strict

| Change | What was checked |
|---|---|
| `scripts/test`, `planted-bugs`, `check-benchmarks`, `known-bugs/run` | Every old step is a job: format, lint, clippy, licences, doc tests, expected failures, the independent check, OpenStack, the API, benchmarks, planted bugs with their controls, and known bugs. The filters leave no test out. A job that selects no test fails. Nothing new is retried. |
| `corruption::` | The same blocks are damaged on the same drives. The witness's test reads the repairs from the drives, and not from counters. |
| The cuts that call `freeze_servers_while_healthy` | The servers stop with the same work under way, and the checks are the same. |
| Guests with room for a second processor, and crawling migrations | Only the harness differs. |
| etcd's data in memory | No fault of these tests takes the kernel's cache. Measurements of etcd keep it on disk. |
| The sequencer's tests, now in eight files | Every name is there. Bodies differ only in accessors. |
| `no_snapshot_is_left_by_failures_or_a_rename`, `one_projects_exports_leave_room…`, `a_full_list_of_orphans…`, `a_guest_that_was_paused_when_it_redialled…` | The scene is set another way, and the assertions are the same. |
| `neighbouring_releases_speak…`, `upgrades::`, `api::` | The same cases, one release later. |
| `a_lying_drive_yields_a_prefix_or_an_error`, and the other torture campaigns | The same seeds, with the same dirty cuts. Clean cuts and shadows have seeds of their own. |
| The rest of the simulator's `seeds.rs` | Only the number of threads differs. |
| `bench-overload` | Its loads start at set times. Its limits are the same. |
| The other planted bugs whose text changed | Each makes the same mistake in the moved code. `stream-deletes-a-users-snapshot` names a new test. |

## Read by another model run

| Change | Verdict |
|---|---|
| `hiccups-prolong-a-probation` names a directed test | As strict for that bug. No planted bug now shows that `a_probation_ends_among_erratic_drives` can fail. |
| Golden `check_order` asks only the likest of two types with one name to be in order | **Weaker** where they tie. The wire's two `Data`, and its two `Write`, excuse each other, and only their values' bytes guard them. No stored types tie today. Mended since: each frozen line must match a different type. |

## Since 529e93bd

A separate model run read every hunk of a test that lost an assertion, a limit or a name. It did not compile the planted bugs whose text changed.

| Change | Verdict |
|---|---|
| `a_flush_stalls_on_a_lost_link…` | **Weaker, by design.** A flush now outlives a group that it has no writes in by 75 ms after a lost link, and by 200 ms after an unanswered read. Those were 0 and 50 ms. The test pins each new limit to the millisecond, and G10's second holds. |
| `it_narrows_when_every_answer_is_late` | **Weaker, by design.** The funnel still narrows to 2, but may now try up to 8. A new test covers a delay that is no queue. |
| `a_drive_of_an_earlier_release_or_without_room_is_refused…` | Its first half went with its rule. Going back to release 3 now needs `--tears dirtily` first, and the new test shows that this restores format 12. |
| Both simulators set `groups_per_large_volume` to 0 | **A gap.** No simulated fault meets the shipped value. |
| A third of the simulator's seeds have a named pool | The checks are the same, but those seeds are dealt anew. |
| `volumes_share_word_only_within_an_epoch`, deleted | As strict: `stints_speak_for_a_group_only_in_the_epoch_that_gave_them` has its rule, with a planted bug. |
| `a_write_ends_the_wait_of_an_earlier_flush` | As strict. The flush came before the write, so the report that it is held is word enough. |
| The lane's tests of checks name the last group, and not the first | As strict, with the same counts. |
| The lane's tests of attachments greet by full names | As strict. They now run under the active release, and two also demand the manager's ticket. |
| `calls_for_the_status_share_one_look…` | Stricter. It counts on the thread that now looks, and has a lower limit too. |
| `the_longest_owner_fits_beside_the_longest_roots` | As strict. It encodes the largest value of each field, where it used to estimate. Addresses have a fixed width. |
| The fuzzer's manager is the council; the managers' `World` sends changes | Only the harness differs. |
| `a_flush_needs_fresh_word…` with no writes, and `a_flush_that_repeats_the_last…` | **Weaker, by design.** Both groups must now lose their followers, since an empty flush may ask either. The cases with writes are unchanged. |
| `one_check_serves_the_empty_flushes…` no longer counts a commit's messages | **Weaker.** That fleet takes 6.23, against a limit of 6.1 that was copied from another test, which keeps it. The excess has not been traced. |
| `a_roll_call_asks_a_sample…` allows 50 pings, and not 26 | **Weaker** than its first form, which failed. It allows for two calls, so it would miss one call of twice the size. |
| The simulator records no failure for a deposed guest's refused read | As strict for data. The read must be refused as revoked or barred, for a cause that the nemesis knows. Any other error still fails the seed, and such a read returns nothing to judge. |
| `busy` does not count a move's source as evicted | As strict. That holds only once the new copy is counted, and the others need no witness. |
| `gateway-keeps-old-followers` names a directed test | As strict for that bug. `reshaping_and_rolling` no longer catches it, and why was not traced. |
| The simulator's operator names no revision in a call about a pool | Only the harness differs. It could otherwise never create a cluster's first pool. |

These were read before they were merged.

| Change | Verdict |
|---|---|
| "One config has two records" is now said of editions; `trust_survivor_does_not_pass_over…` waits for the edition | As strict. An edition is what a config was. |
| `fails_if_the_heir_reports_at_once`, deleted | It went with its rule, since an heir inherits no writes. The model gains a property. |
| `a_small_commit_takes_one_barrier…`, `a_drive_keeps_its_shadows…` | As strict for the larger places. The cost of a large shadow is a range of 5%, where it was exact. |
| `under_load_each_barrier_reports…` | **Weaker with FUA,** by design: 100 frames, since writes now overlap. It is still 50 with barriers. |
| `a_server_that_goes_dark_in_an_overload…` | Stricter: 1 s, from 1.3. |

That run changed two checks itself, and nobody else has read them. The independent check's keeper now ends a snapshot's export after a backup that it may have killed, and a known bug's script holds that case.
The script `survivor-is-offered-after-the-intact-copy-returns` said `KEPT` in three runs of three after [its fix](bugs/write-before-the-last-is-not-repaired.md), and a test in the simulator has replaced it.

## The rest, up to 7744b099c

Another model run, which wrote none of them, read every hunk since 529e93bd that removed a line of a test, a harness or a planted bug. It judged by reading. These are the changes that the tables above lack.

| Change | Verdict |
|---|---|
| `a_large_fleet_is_filled_evenly` has drives of 15 TB | As strict. Its assertions are the same, and those are the drives that it stands for. `one_volume_can_take_most_of_a_pools_room` covers the small ones. |
| `a_large_cluster_gives_fewer_groups…` expects 32 for 4 TiB, and makes that volume first | As strict: the counts are still exact. The order matters, since the first volume overcommits the drives, and so turns the rule of a quarter off. No test gives the counts in the old order. |
| `without_measurements` is recursive | As strict. The only nested field that it now drops is a tier's `room_bytes`, which is measured. `charged_bytes` and `quota_bytes` are still compared. |
| `check-api` suppresses `too_slow` | As strict. That check times the making of examples, and no answer. |
| A deposed guest's refused read is no longer given to the checker | As strict for data, as was found above. Such a read stays unanswered in the history, so it constrains nothing. Its writes are recorded as before. |
| The keeper detaches a snapshot after backing it up | **Weaker.** It does so after every such backup, and not only after one that it killed. So the independent check would no longer notice a finished backup that left its export. The known bug's script would, but only with `CONTROL=1`. Mended: it detaches only after a backup that it has interrupted. |
| `survivor-is-offered-after-the-intact-copy-returns`, deleted | As strict. The simulator's test asserts that no survivor is offered, and the script depended on timing. |
| The simulator has a new excuse, `Misdeclared` | As strict for every old seed. It needs a dirty cut of a drive that is declared clean, which no seed below a billion has. It excuses a wait, and never data. |
| `nor_is_a_lone_one…` does not check the advice on drives with shadows | As strict: its old seeds keep the check, and trusting that survivor must still lose nothing. |
| Two stories of doubts keep to drives with seals | As strict. Those are their old seeds. |
| The auditor keeps sent writes by epoch, and dates a claim by its change | As strict. A write that is sent again is noted again, and an epoch without changes gives the old config. |
| Each gateway's last guest in the overload tests is a visitor, and goodput counts blocks | As strict. The limits and the offered rate are the same, and two limits are new. |
| The model of shadows counts `ShadowWaitsForEarlierBatches` among the rules that cost a write | Stricter: it has three places, four batches and one more rule. |
| The quick checks leave out the torture, the overloads and five long searches | As strict for `scripts/test`, which runs them all. |
| `stale-report-passes-for-fresh` and `summary-vouches-for-ever` need some earlier word | Stricter: each is a smaller mistake than it was. |
| `shadow-passes-an-earlier-batch` names a directed test | As strict for that bug. |
| The other planted bugs whose text changed | Each makes the same mistake in the moved code. |

## Since 7744b099c

The same run read these as they landed.

| Change | Verdict |
|---|---|
| `a_slow_machine_stays_through_jitter` cuts a stop and its queue off at 70 ms | **Weaker,** and changed after it had failed. The slow machine's backlog now vanishes at that moment, so the fault is milder. Accepted: the old fault was a silence of 80 ms, and [the protocol](../docs/design/protocol.md) bears 75. |
| `bench-overload` does not count "moved copy dropped" as an upset | As strict. Only a move whose new copy is counted gives that event, and release 3 had none for it. Slow, absent and excused copies, takeovers and probations still fail the check. It never forbade moves. |
| Expected failures that now must pass: a misaligned partition, a mount point, a new copy that was a witness, a reload's openings | Stricter. Each keeps its scene. The reload's also bounds how long idle volumes wait. |
| `known_bug_a_last_disk…` is narrower | As strict. The cases that left it are now ordinary tests. |
| `a_guest_that_arrives_without_its_last_pages_does_not_run` expects an idle guest to be held too | Stricter for data. It no longer shows that an idle guest's migration outlasts a kill, which is the fix's cost. |
| `blank_drives_found_a_cluster…` gives the managers a mark | **Weaker** than the expected failure, whose managers had none. That case is unchanged, and now has no test. The new test checks the other, and its remedy. |
| `a_rollback_relies_on_its_token_only…` | As strict. A repeat after 255 others is still known, and one after 256 must now be refused. |
| `trust_keeps_doubted_writes_in_an_unfinished_upgrade_too` | As strict. The old answer was release 2's, which nobody speaks. |
| Three scripts became cluster tests: a stale manager, the permits' key, and etcd | The last two are stricter, since they try the old key and the old files. The first empties a file of marks where the script stopped a manager. The script says `KEPT` on the new build. |
| `schedules_take_them_together…`, and a manager's `/v1/marks` in `every-operation` | The first demands one thing more. The second follows the manual. |
| The benchmarks `time_a_manager…` and `bench-tails`, and the overload's visitors who erase | No assertion changed. Older tests' visitors do not erase. |
| Five planted bugs whose text changed | Each makes the same mistake in the moved code. |
| Two new tests, of merges and of release 2's clones, went with their rules | As strict as release 3. The clone's expected failure is back in its old form. |
| Three cluster tests know of a reload by a connection in its handshake | Two are as strict. `over_tcp_no_second_client…` is **weaker:** its first client now keeps its connection, so it no longer tries a second one beside a client that must redial, as those with TLS still must. |
| The simulator records a deposed guest's second connection beside its first | As strict. That guest's requests are still judged, as its own and not as its successor's. |
| The simulator's excuses and remains go by a volume's bodies | As strict for old seeds, where a volume has one. With moves, a loss in any body that it has had excuses that block, and twice as many catalog blocks may remain. |
| Cinder's retype to a tier that does not exist raises | As strict. No test retypes to one that exists. |

## The last changes

Another separate model run, which wrote none of them, read these. It ran none, except the stories.

| Change | Verdict |
|---|---|
| The simulator judges `status` only by time without faults (`1aa75c758`) | Slightly **weaker,** and accepted. The old check counted time with faults as calm. The new one dates the calm from the end of the attempt that outlasted them, and not from their own end. The limit on progress is the same. |
| Advice to wait for a drive whose bad sectors were just cured (`c1312ca24`) | Slightly **weaker,** and accepted. It excuses only advice to leave the data alone that names the very drive. But it has no limit of time, and any read error in that drive's life will do. |
| `blank_drives_found_a_cluster…`, read again | **Weaker,** as above, and its mark is put in by hand. Two stories now show it with real managers' files. |
| `over_tcp_no_second_client…`, read again | As strict for plain TCP, and it had left TLS untested. The story `second-client-after-reloads` now tries that, but is not in the suite. |
| Three rounds for `vhost-drops-its-pin`, and then one that proves its state | Each is stricter than the one before. The three rounds still caught the bug by luck. |
| A surplus copy may stay for a bad sector | Weaker only where it was wrong, and stricter afterwards. The block is matched by its volume and offset, and not its layer, and `status` need not name that drive. |
| `originals_that_return_one_at_a_time…` waits for the first to stop the groups | As strict. The other order has only a manager's test. With real processes, two copies were killed together or 0.3 s apart, and all three originals stood aside, in 2 runs of 2. |
| The large map's set-up repeats its attachments for 180 s | **Weaker** in that step, which had 15 s, and changed after a failure. Accepted: the checks after the cut are the same. |
| A flush storm begins from empty queues | The same limits and checks. The first cut no longer meets other requests that were left over. |
| The model of moves has the product's rule for deletes | As strict, by its tests. One mistake is replaced, two now break other properties, and there is one more search. |
| The script of the trash's wait went with its bug | Only the unit tests of `purge_wait` remain for it. |
| The stories `every-operation` and `revocation-in-the-dark` | Only their set-up changed, since [neither could pass](independent-check.md#the-runs). That reader changed them, so nobody else has read this. |
