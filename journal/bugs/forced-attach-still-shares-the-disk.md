# A forced attach spared a holder that force had once promoted

Promises O1 and B1. A separate model run that tested [the first fix](forced-attach-fences-nobody.md) found it. The command printed the holder's own URI, and its guest wrote on.

- **Cause.** A forced attach inherits the name of a promoted successor, so that its own repeat deposes nobody. It did so however old the promotion was.
- **Fix.** It inherits only if the promotion came after the revision that its caller saw, or after the call began.
- **Test.** `a_repeat_never_deposes_the_guest_that_force_has_promoted`.
- **Cost.** A second `attach --force` without `--holder` deposed the guest that the first one promoted. It is [now refused](repeated-forced-attach-deposes-its-own-guest.md).
