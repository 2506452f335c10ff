# A new cluster shut out a gateway of release 2 that was already running

Promise L15. Found by a separate model run that tested [the opening of release 3](../opening-release-3.md), which had caused it. No release has it.

**How it showed.** Managers and servers of release 3 founded a cluster at that release, although a gateway of release 2 had been connected for five seconds.

**The cause.** The founding counted the gateways in the map, and none enters it before there are groups.

**The fix.** It counts every process that has connected, at no cost.

**Test.** `founding_picks_the_newest_release_that_every_process_speaks`.
