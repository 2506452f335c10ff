# A copy that was discarded is left alone again

**This bug is open,** and no fix has been tried. The simulator found it after the last fix, in one of 16,734 fresh seeds: 470009267.

**How it showed.** After an accepted loss, a drive that the group no longer lists returned with older history. The operator ran `accept-loss --discard-newer`, as `status` advised. Within seconds the drive was named as having newer writes again,
and so on until the run ended. Guests were served throughout, but the cluster never became healthy, and each round cost the group new epochs.

**The cause** has not been traced. By reading, `protect_newer_copies` names any let-go copy from before the loss, so the drive may be named again before it has been released.

**The test** is `known_bug_a_discarded_copy_is_left_alone_again_and_again`. It is only that seed, so a change to a core can end it without ending the bug.
