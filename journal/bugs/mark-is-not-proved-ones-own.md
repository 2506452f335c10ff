# A server took a namesake's mark, or a ruined one, for its own

The lease that is described here has been replaced by [an owner in the superblock](../whose-drive-it-is.md).

Reproductions: `known_bug_two_servers_under_one_name_and_address_both_keep_a_device` and `known_bug_a_server_that_finds_the_mark_ruined_opens_a_device_in_use`.
They were left over from [the earlier fixes for a shared device](two-servers-share-a-device.md). The model run that made this fix found the third case below, by reading.

**How it showed.** Two servers that could reach one device both wrote to it, in three cases.

| Case | The cause |
|---|---|
| They have one name and one IP address. | The owner's mark named no more than that, so the second took it for its own from before a restart. |
| The second comes just after the mark has been ruined. | That counted as no mark, and a drive without one was taken at once, like a new drive. |
| The first is paused, loses the drive, and wakes when the new owner's mark has rotted. | A mark that could be read but not decoded renewed the lease. Nobody mended it either, so both went on for good. |

**The fix.** A server waits out the lease unless it can prove that nobody holds one.

- The mark also names the server's *place*: the machine's boot id, the network namespace and the first port (`runtime/src/place.rs`). A server listens before it opens a drive, and only one
  process can listen there. So whoever wrote that mark has ended. A server that cannot read its place draws one at random, and so always waits.
- A drive is taken without a wait only if its mark reads as zeros, and its superblock showed in the last 5 s that it had never been opened.
- An owner treats a ruined mark as it did an unreadable one. It writes it again while its lease lasts, and gets no lease from it.
- A claimant that finds its claim ruined claims again. It used to give the drive up, which more starts would now have risked. This entry first said the same of a claim that
  was never written. After a boot that was untrue, until [a later fix](opening-drive-passes-for-absent.md).

**What was weighed.**

| Option | Why not |
|---|---|
| `/etc/machine-id`, which would spare the wait after a boot | Machines that are cloned from one image can share it, and cloning is how two come to have one name and address. |
| The boot id alone | Two servers on one machine, with different ports or in containers, can reach one device by two paths. The exclusive open covers only one path. |
| A mark that names the process | Every crash and upgrade would cost 10 s. |
| A second copy of the mark | Whatever ruins one can ruin both. The superblock already says whether the drive has been used. |

**Tests.** All but the second are in `shared_device::`.

| Test | Planted bug |
|---|---|
| `two_servers_under_one_name_and_address_never_both_keep_a_device` | `mark-names-no-place` |
| `place::tests::only_a_restart_has_the_same_place` | `place-names-no-boot` |
| `a_server_that_finds_the_mark_ruined_waits_for_a_device_in_use` | `used-drive-passes-for-new` |
| `a_server_that_was_paused_does_not_take_a_device_for_new` | `drive-is-new-for-ever` |
| `a_ruined_mark_does_not_renew_a_lease_that_has_run_out` | `ruined-mark-renews-the-lease` |

`a_server_that_finds_no_mark_on_a_device_in_use_is_stopped_with_its_owner` relied on the second case. It now reaches the same state by what remains, and asserts the same.
Tests that fill a store by hand now begin with a drive that bears their server's mark.

**The cost.**

- **Every drive starts 10 s late after its machine has booted, and so after every power cut.** That misses [the target of 5 s](../release-1-speed.md). The drives of a server wait side by side.
- So does a drive whose mark is ruined, one whose server has a new port or network namespace (as a container may at each start), and every drive at its first start with this version.
- A drive needs a restart if its mark is ruined when its lease has run out, as after a pause of 5 s. That was already so for an unreadable mark.
- The format is the same. An older program takes the new mark for another server's, and waits.

The simulator's servers keep their place through a power cut, as do real processes on one machine. So at first only `shared_device::` waited as a booted machine does.
The independent check now has `--boots`, and four stories that use it.

**The review.** A testing model who had not written the fix attacked it, and gave the servers a new boot id at each start.

- The tests that the fix altered are as strict as before.
- With new boot ids, 0 of 18 stories and 0 of 17 rounds of the independent check failed.
- Guests were served 10.6 to 10.8 s after a site's restart.
- No device was shared in those runs, so they test the wait and not what it protects.
- The wait had caused [four regressions](opening-drive-passes-for-absent.md), which the list of costs above missed. One served old data.

**What remains.** Two servers that [start together on a new device](two-servers-share-a-device.md#other-ways-to-share-a-device), and [a write that is held up](two-servers-share-a-device.md#a-write-that-is-held-up).
Two virtual machines that are resumed from one image of memory have one boot id, and may even have one running server. None of this has run on a real shared device.
