# A rebuild was called needless before a running drive had reported

**How it showed.** In one of 8,013 simulated runs, seed 410000230. Under a fork one etcd recorded a drive's start, and the operator then kept the other. A manager restarted, the other five drives confirmed its map, and
`map rebuild` said that there was nothing to do. The first drive's report arrived 22 ms after that had been decided, and the managers refused the map. No data was at risk, and a second rebuild would have ended it.
But the drive had been running all along, so that answer was wrong (C5).

**The cause.** The rebuild gave its answer as soon as the map was in use. A read quorum confirms a map, and any other drive may take a second to report.

**The fix.** The map must stay good for 1.5 s, in which every server and gateway that runs has reported. etcd is then asked once more, which settles any doubt that those reports have raised.
If the map is refused meanwhile, the same command rebuilds it.

**What was rejected.** Letting the simulated operator try again. That would have widened the excuse `old-map-exposed-late`, which is for drives that could not be heard.

**The cost.** A needless `map rebuild` takes about two seconds longer to say so.

**Tests.** `forks::a_rebuild_is_not_called_needless_before_every_running_drive_has_reported` failed before the fix, and catches the planted bug `rebuild-awaits-no-reports`.

**The review,** by reading, found no fault. It tried a doubt and a refusal during the wait, and a repeat of the command. A map that keeps going in and out of use now keeps the command waiting.
