# A copy that was discarded is left alone again

The simulator found this in one of 16,734 fresh seeds: 470009267.

**How it showed.** After an accepted loss, a drive that the group no longer lists returned with older history. The operator ran `accept-loss --discard-newer`, as `status` advised. Within seconds the drive was named as having newer writes again,
and so on until the run ended. Guests were served throughout, but the cluster never became healthy, and each round cost the group new epochs.

**The cause.** Once it was no longer left alone, managers made the drive a standby, and it heard of both changes at once. Only a drive that the record does not list erased a discarded copy from before a loss. A standby kept it, and reported it as
let go, so it was named again. Our first guess, that managers named it before they had released it, was wrong.

**The fix.** A standby erases such a copy too. That alone cured the seed at release 1. Any change moves a seed, so `such_a_copy_is_erased_even_if_its_drive_has_become_a_standby` replaces it. That test also shows that a copy is kept if no
loss was accepted, and catches `standby-erases-its-older-blocks`.
