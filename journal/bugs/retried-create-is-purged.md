# Cinder's clean-up after a failed create purged the next try's volume

Promises C1 and L1. Found by a separate model run that tested clients and connectors.

**How it showed.** Eight volumes were ordered while the managers were off. One or two ended `available`, and did not exist.

**The cause.** Cinder orders the next try first, and then deletes what the failed one may have made. All tries share one name, and shared one token. So the clean-up took the next try's volume
for its own, just as [a clone took half an image](half-an-image-passes-for-a-clone.md). With `holdfast_purge=false`, a try also met its own token in the trash.

**The fix.** Until Cinder calls a volume available, it belongs to the try that made it.

- Every create and clone goes through `Driver._make`, with a token of its own. If the name is taken, that purges the volume and makes it again. This replaces the guards in `create_cloned_volume` and `create_group_from_src`.
- The volume is labelled with its record's `scheduled_at`. A clean-up looks, then reads the record again, and deletes by id only a volume of an earlier time. No later try can be using that one.

Skipping the clean-up would leave a volume behind whenever the next try goes to another back end. Only rereading the record is not enough, since a next try that reuses the volume changes nothing that would make the delete late.

A review by the same run found that a try which fails after it has fetched an image is rescheduled as `downloading`. That now counts too.

**The tests.** `test_tries.py`.

**The cost.** One more label on each volume, and one more read of Cinder's database for each create. A repeated create is made anew.
A clean-up in the same second as its try was scheduled leaves the volume to the next try, or to the record's delete.
