# A gateway without descriptors took a live guest for dead

Reproduction: `gateway-out-of-descriptors-forgets-a-bar`.

**How it showed.** After a forced rollback the gateway had no free descriptor for some seconds. The old QEMU then reconnected, and went on.

**The cause.** Any failure to read `/proc` was taken to mean that the process had ended, so its note was deleted. Failures to list or to make notes
and bars were passed over in the same way.

**The fix.** A process has ended only if the kernel says that there is none, or another has its number. A client whose process cannot be looked at, or
whose note cannot be stored, is turned away. Notes and bars are made without a descriptor, a note is changed by one rename, and the notes are read only
at the start, where a failure stops the gateway.

**Tests.** `in_use::a_gateway_without_descriptors_forgets_no_guest` catches `unreadable-guest-taken-for-dead`. See also
`identity::a_guest_that_cannot_be_looked_at_is_turned_away_and_not_forgotten`.

**The cost.** While its shared memory has no inode left, a gateway admits no new guest.

**The original script.** It said kept in 2 runs of 2.
