# Tests of guests that changed

| Old check | New check | Why |
|---|---|---|
| `a_guest_that_arrives_without_its_last_pages_has_lost_its_disk`: the mark is found, twice. | `..._does_not_run`: it is found and QEMU gets no reply, twice. | [The guest must not run](bugs/stale-guest-runs-on.md). |
| `a_guest_that_leaves_without_its_dirty_log_gets_errors_and_a_reload_waits`: the destination gets `EIO`. | `..._never_runs_and_a_reload_waits`: it runs no command, and the source goes on reading and writing. | The same. |
| The campaign's moment `Ending`: a guest with errors is booted again. | Its source is continued, and must pass the checks of memory and writes. No error is allowed. | The same. |
| `known_bug_a_guest_without_its_last_pages_runs_on` | `..._while_both_gateways_are_away` | That is what is left. |
| `known_bug_a_redialling_client_repeats_its_write_over_anothers` | Three tests in `repeats.rs`. The known bug is now that of two clients over TCP. | [It is fixed](bugs/redial-repeats-a-write.md) for processes that the gateway can see. |
| Three tests in `whole_writes.rs` whose names end in `a_paused_guests_write_be_given_up`: the other client is another process. | It is another connection of the same process. The assertions are the same. | Two processes can no longer both write after a restart. |
| `a_guest_that_was_answered_while_paused_can_be_loaded` waited for a second redial before the save. | It saves as soon as the write has landed. | [The save itself](bugs/paused-guest-cannot-be-loaded.md) now brings that redial. |
| `known_bug_a_paused_guest_is_answered_as_it_is_saved` waited for the write to land during the save. | `a_paused_guest_whose_gateway_returns_as_it_is_saved_can_be_loaded` gives it a second to, and also demands that it is answered on the destination. | It no longer lands until then. |
| `a_volume_that_came_while_descriptors_were_short_gets_its_sockets_later` lowered the limit to 3. | It lowers it to the first descriptor that is free. | `poll` refuses more descriptors than the limit, so a gateway with four lanes ended. Running out does not do that. |
