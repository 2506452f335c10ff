# A command that "has done nothing" rolled back for good

Found by a separate model run that tested the commands.

**How it showed.** The first try of `snapshot rollback --purge` left an intent, and the last found no majority of managers. The command printed only the last one's error. The rollback was made later.

**The cause.** The client forgot its earlier tries. It also renewed the revision of an addition after one of them, and the Python client that of any change.

**The fix.** `client/changes.rs` and `api.py` remember whether any try may have arrived without a clear answer. Every later error says so, and the revision is never renewed after it. A manager speaks only of itself.

That broke `qemu-args --from`, as the test of open migrations showed: settling the last migration outdates the request itself, and it had relied on the renewal. It now looks again, and asks anew if that attachment has the volume.

**The cost.** A create or an attach whose manager died in the middle can now fail as `outdated`, where it used to be asked for anew. Not measured.

**Tests.** `trash::a_rollback_whose_first_try_waits_for_the_drives_says_that_it_may_yet_happen`, and `test_api.py`.
