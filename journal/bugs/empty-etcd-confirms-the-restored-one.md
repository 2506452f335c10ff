# Confirming an empty etcd also confirmed the copy that replaced it

**How it showed.** etcd came up empty with the managers, and was restarted on an old copy within seconds. The managers called that map current
with no server running, and two stale servers of six then served old data.

**The cause.** A map without groups has no drives that count, so it is confirmed at once, which lets blank drives enrol. The old copy looked like a later
state of it, and nothing took the confirmation back.

**The fix.** The session remembers whether the map that was confirmed had groups. If it had none, the confirmation ends as soon as it has any, by the watch or by a load.

**The cost.** A new cluster's map is confirmed once more, just after its first groups are founded, from reports that the manager already has.

**Tests.** `old_maps::the_confirmation_of_an_empty_etcd_does_not_cover_a_map_that_replaces_it`, and the planted bug `empty-map-confirms-the-next`. The review found nothing here.

**The script** was kept in 3 runs of 3.
