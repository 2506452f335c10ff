# A guest was not told that its unflushed writes were gone

Reproduction: `lost-shared-memory-is-not-noticed`.

**How it showed.** The storage lost power, the gateway stopped, and its shared memory was removed. The guest reconnected, flushed without
an error, and read old data.

**The cause.** The memory was known by its device and path, so an emptied directory passed for the old one. The notes that could have
barred the guest had been in it too.

**The fix.** The directory holds a random identity, and a new one begins a new [tenure](old-retained-writes-land-on-saved-data.md).
Nobody can then say which processes had volumes open. So if the gateway has had another memory in the same boot, every process that is older
than the tenure is barred from every volume. The map remembers the last memory of each of sixteen boots, so a twin in between hides nothing.

**What we decided against.**

| Option | Why not |
|---|---|
| Bar whatever is older than the directory | After a real reboot, or a first installation, a QEMU that started before the gateway could never be given a volume. And a memory that is left and taken up again is older than the guests that used the other. |
| Bar only QEMU | Any program that reconnects loses the same writes. |

The loss of only one volume's file of retained writes was [mended later](lost-retained-file-is-not-noticed.md).

**Tests.** `identity::a_guest_that_may_have_used_a_lost_memory_gets_errors` catches `lost-memory-unnoticed`. `tenures::a_tenure_ends` catches
`lost-memory-taken-for-a-reboot`, and `an_emptied_directory_is_another_memory` catches `emptied-directory-keeps-its-identity`.
`in_use::a_guest_gets_errors_once_its_gateways_memory_has_been_lost` uses a real QEMU.

**The cost.** All of a host's guests must be restarted after its shared memory is lost or `--retain-dir` is changed, even those that lost
nothing. A stopped gateway leaves one empty file behind. `holdfast local` cannot really reboot a machine. So its power cut spares that file, and after
`local down` it tells the gateway to count a reboot. (Counting one at each power cut failed three tests. As after any real reboot, the gateway could then
not start until enough groups served to save its record, and those tests keep them all stalled.)

**The original script.** It said kept in 2 runs of 2.
