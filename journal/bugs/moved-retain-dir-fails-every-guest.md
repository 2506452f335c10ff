# Moving the retained writes on leaving release 1 failed every guest

Promises U3 and G11. A separate model run that tested upgrades found it, by following the changelog: every guest got `EIO`.

- **Cause.** The directory's place is part of a host's identity, so the move began a new tenure, in which no older note or write counts.
- **Fix.** At a gateway's first start after release 1, the same boot and the same memory keep the tenure wherever the directory is. The old place must still fall silent first. Later, another place may hold an old copy, so it still ends the tenure.
- **Test.** `a_memory_may_move_only_on_leaving_release_1`.
- **Cost.** At that one start, a copy that was made while the old gateway still ran is believed.
