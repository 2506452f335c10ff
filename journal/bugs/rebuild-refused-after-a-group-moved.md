# A rebuild of the map was refused after a group had moved

**How it showed.** Two of a group's drives were off while it was rebuilt elsewhere, and its third copy was drained. etcd was then lost. With every drive present, the
rebuild said that there were two unrelated groups with one number, and gave advice that did not help.

**The cause.** It guessed that two records which share no drive were founded apart.

**The fix.** A group's record has an `origin`, a digest of the drives that it was founded on, which never changes. Two records are rivals only if their origins differ too. A
digest does as well as a random id, since only blank drives can found groups in an emptied etcd, and managers then need not agree on one.

**The cost.** Up to five bytes in each record and route, so the formats of the map, the wire and the drives' metadata rose.

**Tests.** `map_rebuild::a_group_that_has_moved_is_not_taken_for_two`, and the planted bug `moved-group-taken-for-a-rival`. The review found nothing here.

**The script** was kept in 2 runs of 2.
