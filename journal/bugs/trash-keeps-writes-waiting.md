# The trash kept a full drive's writes waiting

[A check from the outside](../independent-check.md) found it. Release 3 does the same.

**How it showed.** While any project had something in the trash, a write to a full drive waited up to 124 s for its `ENOSPC`, and not eight.

**The cause.** A drive counted the eight seconds from when it last had any room. At the brim it has a little whenever a guest trims or a group hands its credits back, and that need not be enough for the write.

**The fix.** A wait now begins anew only if the drive has had room for a second, has refused writes for a second, or has dropped a purged volume's data or an object of a deleted snapshot
(`replica/src/context/purge_wait.rs`). Without trash nothing changes.

A deadline for each write would be more exact. But its primary is not told whether a follower awaits a purge or is really reclaiming, and that would be a change of protocol.
Refusing until the drive has had lasting room would be simpler. But one guest that kept trying would then deny every other project its wait.

| On a local cluster with drives of 128 MiB | Before | After |
|---|---|---|
| A write beside another project's trash, and a neighbour that trims | No answer in 12 s | Answered in 8 s |
| A guest fills the drives beside six trashed volumes of its own project | Six waits of up to 3.9 s; refused at 106 MiB | Six of up to 3.8 s; the same |

**The cost.** The wait is the drive's, so a write that comes late in another's has only the rest of it. That was already so on a drive that had no room at all.
Any project's purge still renews it, and so can a group's drives, if they run short by turns.

**Tests.** Those of `context::purge_wait`, and `only_an_operation_that_purges_data_renews_the_wait_for_a_purge`.
