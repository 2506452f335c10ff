# A late forced detach took the next guest's disk

**How it showed.** The path to one manager stalled during `volume detach --force`, and the command succeeded at another. The volume was attached elsewhere. When the path healed,
the first request arrived, and the new guest lost its disk.

**The cause.** The request named only the volume. So did `attach --force`, limits, rollbacks, invitations, exports, drains, maintenance and accepted losses. A late create or
clone could bring back a name that had been deleted.

**The fix.** Before its first try, a command asks for the map's revision, and every try names it. A manager knows when each thing that a call can depend on last changed
(`mirror/changes.rs`), and makes no edit for a call if one of them has changed since (`decide/late_calls.rs`). That list has no default, so a new kind of call must be considered. A repeat that
finds nothing to change still succeeds. A command that takes nothing from anyone, such as a create, asks anew if it is refused. Any other fails with `outdated`.

**What was rejected.**
- Comparing the record's own revision. Groups and gateways rewrite records all the time, so a hostile gateway could keep a forced detach from ever being in time.
- Giving requests a time to live. A manager that is frozen after it has looked at its clock would still obey.

**The cost.** One more request, and one more read of etcd, for each change. Of two opposing commands at the same moment, one now fails. A manager that has just loaded the map
must go by the record's revision, and so may refuse a call that was in time. Nothing stored has changed. Programs that use the API are protected only if they send the header.

**The review** reproduced a late `attach --force` that undid a handover, because its repeat had found nothing to change. An attach now depends on the generation. It also saw that `volume delete`
and `snapshot rollback` took the revision only after they had looked at the volume. They now take it first. That has no test of its own.

**Tests.** All of `late_calls::` and `visits::a_late_forced_attach_does_not_undo_a_handover` in the manager, and `api::a_commands_request_that_arrives_again_later_undoes_nothing` on real
processes. The planted bugs are `late-call-obeyed`, `restart-forgets-what-overtook-a-call`, `late-attach-undoes-a-handover` and `command-names-no-revision`.

**What was left.** `map confirm` and `map rebuild` named no revision, since there is no current map to have one. They [now say what they are about](map-confirm-is-forgotten.md).

**The script** was kept in 3 runs of 3. Its later stalls still fall within the conversation, and its last ones beyond it.
