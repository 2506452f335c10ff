# A hostile source took back a volume that had not been written, and a restart renewed an invitation

These were left by [the fix for visitors that stayed](visitor-stays-until-dismissed.md). Reading the same code found two more, which are below too.

## A source took the volume back

**How it showed.** A guest migrated, and only read its disk. The volume followed it. The source then said that a guest had arrived, and was given the
volume. It could do that for as long as nothing was written, even after the guest had stopped.

**The cause.** An honest source needs the volume back if the destination's guest dies during the handover. The owner took "nothing has been written" for that.

**The fix.** A host that has not been invited gets the volume back only if **no guest has had it** at the new owner. So the guest that it was handed over for
must have gone before it came, and none may have opened it since.

That made one more rule necessary. A source used to say that its guest had gone as soon as the connection closed, and could undo that if the guest reconnected.
It now says so only when its QEMU has ended, or its TCP client has stayed away for ten minutes.

**What we decided against.** Refusing only while the new owner has a guest lets the source wait until that guest stops. A limit of time alone leaves it ten minutes.

## A restart renewed an invitation

**How it showed.** An invited host claimed to have a guest, and read on. Its day began again whenever the owner's gateway restarted, or the volume moved. And
once the day was over it still read until a manager had recorded its dismissal.

**The fix.** The owner has each ten minutes of an invitation recorded in advance (`Move::Extend`), and the next owner counts on from there. It stops answering
reads at the first write after the day, with or without a manager.

**What we decided against.** With the time of day in the record, a clock that jumps would end migrations. A note in shared memory would not survive a
reboot or a handover. We first also held back reads while an extension was overdue, and dropped that: the visitor would only have to wait for the restart.

The day itself stays. An invitation is an administrator's grant of the whole volume, which the invited host may even take, and a large guest can need hours to
migrate. `holdfast volume dismiss` ends it sooner. The day is counted while an owner runs, and if one restarts after it was cut off from every manager, that
time is not counted either.

## Two more

- **A forced attach forgot which guests were overtaken.** If the volume was forced onto the host of a stale source, and that source reconnected, it could write.
  The date of the newest writer now outlasts an attachment.
- **A hostile owner could name a writer from the future**, and so have later destinations refused, even after the volume had left it. Managers now refuse such a date.

## Tests

| Test | Planted bugs |
|---|---|
| `visitors::a_source_cannot_take_the_volume_back_from_a_guest_that_has_not_written` | `unwritten-volume-goes-back` |
| `moving::the_last_owner_has_the_volume_back_only_if_no_guest_has_had_it` | |
| `moving::a_source_that_has_only_lost_its_connection_keeps_the_volume` | `lost-connection-is-a-vacancy` |
| `moving::a_visitor_reads_no_write_after_its_day_however_often_the_owner_restarts` | `restart-renews-an-invitation`, `reads-until-dismissed` |
| `moving::only_a_new_owner_that_knows_of_no_write_gives_the_volume_back` | `invited-source-returns`, the guard against a source that was invited again |
| `visits::news_of_a_writer_outlasts_a_forced_attach` | `forced-attach-forgets-the-writer` |
| `visits::an_owner_cannot_overtake_guests_that_have_yet_to_start` | `writer-from-the-future` |

`an_invitation_runs_out_after_a_day_of_writes…` now grants the extensions that the owner asks for.

## The review

A reviewing model attacked it with tests of the lane. A TCP destination could not be robbed, and the changed test is as strict. Two honest sources were refused that used to go on.

- One whose gateway cannot see its process, as from a container, gave the volume up at a lost connection. It now waits ten minutes, like a TCP client's.
- After a handover that came to nothing, a tool that merely opens the volume at the destination ends the source's right to it. We keep that, since the tool may have relied on what it read.
  `holdfast volume uri` for the source's host, before its guest goes on, restores the right.

## A bug that the fix caused

`a_guest_migrates_over_vhost_user_while_things_fail` once waited in vain for an idle volume to follow its guest. A process loses its command line before it closes its sockets, so a source that was ending
could pass for one that the gateway cannot see, and was given ten minutes to reconnect. The logs of that run do not prove it, but killing a source and leaving it unreaped showed the same at once.
A process whose start was seen now never counts as hidden because it has ended. `a_process_that_is_ending_is_not_taken_for_a_hidden_one` catches `ending-process-passes-for-hidden`.
A reviewing model saw that the first version also took a process for ended that had become hidden, as by changing its user.

## The cost

Wire protocol 15 and map format 10. One change in etcd every ten minutes for each invitation. A restart or a handover takes up to 15 minutes from an invitation,
and a restart after its day ends it. A guest that goes back to the host that it has left needs an invitation even if it has only read. A volume follows a TCP
client that only reads ten minutes later than before.
