# Cinder called an empty volume bootable

**Found.** A separate model run that tested connectors found it. A create for an image timed out, and landed later. By Cinder's next try the image was cached, so it asked for a clone, and got that empty volume. A download that fails half way would do the same.

**Cause.** The driver took any volume of that name for its own earlier clone.

**Fix.** One that has no parent, and that Cinder has never called available, is purged and cloned anew. [A wider rule](retried-create-is-purged.md) has since replaced that.

`cinder manage` likewise took an unfinished import, which nothing could then attach. We found that by reading, and it is now refused.

**Tests.** `test_a_part_of_an_image_does_not_pass_for_a_clone_of_the_cached_one` and `test_an_unfinished_import_is_not_taken_over`.

**Cost.** A repeated clone that had been flattened is made again.
