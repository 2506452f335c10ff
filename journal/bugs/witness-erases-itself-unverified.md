# A former witness erased itself unverified

[An earlier fix](remove-erases-a-former-witness.md) left it. It was found by reading, and shown with scripted servers.

**How it would show.** A witness is relieved, and is then away or slow. A block that it holds rots on all three copies, and nobody reads it. The witness asks the copies, hears that none needs it, and erases the last good one.
One that was short of room went even sooner.

**The cause.** It was the one erasure that did not pass the managers' gate. We had counted the catch-up that relieves a witness as its verification, but that can lie any time back.

**The fix.** A standby that has taken a write erases it only within 1.8 s of a manager's release in the present config. `erasure::need` gives that after a verification, as for any other copy. Want of room now spares
only the wait for three copies. That also goes for a half-made copy that was let go.

**What that broke.** Two of the simulator's stories then lost blocks. A witness's verification still counted when a drive that had been let go returned, and the blocks had rotted in between.
Any two surplus copies could have shared one so. A verification now counts for a drive only if it ended after that drive's return (`verifications.rs`), which can hold it up for 12 s.

We would rather have read only the blocks that the witness holds. But a standby can pull nothing outside an epoch, and a verification has no floor of versions. Both would have changed the protocol.

**The cost.** Each group that has had a witness is read once in full on its primary, at the scrub's pace. After a server's restart that is about as much as the server holds, spread over the cluster. The witness keeps
its room until then, and its drain waits. None of this was timed. No format changed, but release 2's managers give no such release, so deltas stay until one is upgraded.

**What is left.** A member that was a witness, was never counted, and must make way for another, still goes unverified if no copy has asked for it.

**The tests** are `a_former_witness_is_released_only_once_a_copy_has_been_read_in_full` and `a_standby_that_has_taken_writes_erases_them_only…`. The planted bugs are `former-witness-is-released-unverified` and `witness-erases-itself-unreleased`.
