# Zeros in shared memory passed for emptiness, and a missing note for a new guest

Promises B1 and O2. This ends the known issues `a_retained_file_of_zeros` and `a_guest_whose_note_is_removed`.

**How they showed.**

1. The storage lost power, a volume's file of retained writes was overwritten with zeros, and the gateway restarted. The guest flushed without an error, and read old data.
2. A guest's note, which was an empty file, was removed. The volume was then taken by force and attached again, and that guest went on with it.

Looking for more of the kind found three. Zeros in a single sector of descriptors lost just those writes. Cutting *every* file short also emptied the list that should have
noticed. And a deposed guest's bar could be removed like its note.

**The cause.** "Nothing here" was stored as nothing: a zero word, an empty file, a missing file. Damage produces exactly that.

**The fix.** Emptiness is now something that has to be written.

- In a file of retained writes, a free place holds the word `BLANK`, and a zero word is damage. A file's new length is recorded only once its new places are blank,
  so a kill while it grows leaves nothing that looks damaged.
- Notes and bars are lines in the identity file, beside the lengths (`runtime/src/gateway/ledger.rs`). Every entry has a checksum, even a free one, and the first
  counts them. If that file fails any check, the memory counts as [lost](lost-shared-memory-is-not-noticed.md).

A bar on processes that the gateway cannot see is still a file, because an operator has to be able to lift it.

**What we decided against.**

| Option | Why not |
|---|---|
| Take only a zero label for damage | It misses zeros anywhere else in the file. |
| Keep the notes as files, with a digest of their names in the identity | It tells that some note has gone, but not whose. Every guest of the host would get errors. |

**What it does not do.** It cannot tell a file from an older copy of itself that somebody has put back.

**Tests.** `identity::no_zeros_in_a_retained_file_pass_for_an_empty_place` zeroes each sector in turn, and catches `zeros-pass-for-blank`.
`no_note_or_bar_can_be_lost_unless_the_whole_memory_is` damages the real files in every way, and catches `damaged-ledger-believed`. It replaces the known bug's test, which removed
a note through the very call by which the gateway forgets a guest, and so no fix could have passed it. The independent check has the stories `zeroed-file` and `removed-note`.

**The cost.** The format of retained writes goes from 5 to 6. The identity file takes 132 KiB once a guest has connected, and a gateway cannot start for the first time in a file system that is full.
If it fills later, there is room for 255 more notes, and then new guests are turned away. An operator can no longer lift the bar on a process that the gateway can see; it must be restarted.

**Review.** A reviewing model read the fix and the changed tests, and found no fault. The independent check's stories for it, which another model run wrote, failed before and pass now.
