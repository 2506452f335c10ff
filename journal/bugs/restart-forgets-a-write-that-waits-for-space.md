# A snapshot held half of a write that could not be staged, or had lost its pin

Promise S1. These were the two cases that [the first fix](snapshot-holds-half-a-write.md) left. This also ends `a_host_without_shared_memory_stages_nothing`.

## How it showed

1. A full drive refused half of a vhost-user write, and a snapshot was taken. The gateway then restarted, or QEMU stopped the ring. The guest sent the
   write again, and it succeeded in the new layer. The snapshot kept the first half.
2. The host had no shared memory left, so a write of two pieces went out without being staged. The gateway was killed between them.

## The cause

A write was unstaged when its first try ended, and from then on only its client's pin remembered it. And staging was optional.

## The fix

**A write that is half done stays staged**, and pins its layer by itself (`gateway/src/volume/unfinished.rs`). A client that sends it again is recognised
by its contents, and goes to the same layer. If no client holds its pin, the gateway tries the missing parts each second. That also covers a staged write
which a full drive refuses after a restart.

The gateway must not finish a write that could undo or change what somebody has seen, so it gives the write up in two cases.

- A client is told that it has failed, as over NBD. The snapshot then shows what the volume does, as it always has.
- Another request touches its bytes. While a QEMU that may be its writer is still running, other programs' requests wait instead.

**A write of several pieces waits until it can be staged.** Small writes still go on without shared memory. So that writes which wait for space cannot
take the memory that a trim needs, further large ones are refused whole once those hold 32 MiB.

## What we decided against

| Option | Why not |
|---|---|
| Send the rest as a resend, which is never refused | It waits in its stream, and spends the reserve that acknowledged writes need. |
| Make every request that overlaps the write wait until there is space | A guest that boots after its predecessor died could hang on the read of its own journal, and so could never trim. |
| Give the write up at any read | Our first version. A backup tool that looked at a paused guest's disk tore the snapshot. |
| Fail a write that cannot be staged with `ENOSPC` | No drive is full, and a guest without an error policy would see the error. |

## What the review found

The first version could **lose a saved write**. While one part of a staged write was being tried, a request for another part could start. The staged write then
had to stay, and after a kill it was replayed over the newer one. A request of several pieces made the gateway panic instead. Such requests now wait until
the try has ended, and an assertion checks it (`nothing_starts_over_either_half_of_a_write_that_is_being_tried`, planted as `staged-write-passed-in-a-try`).

## The cost

No format changes. While a write is half done on a full drive, a migration's handover waits for space, and so does a snapshot. On a host whose shared memory is
full, writes over 256 KiB or across a mebibyte's boundary wait, and the log says so, though `status` does not. Once a mebibyte of them is waiting, the volume's other
requests wait too. So a file system that is too small for a guest's largest write now stalls that guest, where it only slowed it.

The independent check's `half-refused-and-a-restart` passes. `half-written-without-memory` found no half write, but showed this stall, since it never freed the memory.

## Tests

In `whole_writes.rs`: `a_write_that_waits_for_space_outlives_its_pin`, `a_host_without_shared_memory_starts_no_write_of_several_pieces` and four more. With real
processes, `vhost_user::a_write_that_waits_for_space_stays_whole_through_a_restart`. The planted bugs are `half-done-write-unstaged`, `given-up-write-finished`
and `unstaged-write-started`. `a_snapshot_does_not_wait_for_a_write_that_has_been_given_up` now gives its write up as an NBD client does, and not by dropping a pin.

What was left has been mended since: [a write is no longer given up for another request](given-up-write-leaves-its-half.md), and
[`status` tells of full shared memory](full-shared-memory-is-not-reported.md).
