# The guide to adding a manager revoked a running one

A separate model run that followed the guides found it. To add a manager, the guide said to skip only step 2 of a replacement, so step 5 revoked manager 0 for ever.
It now says to skip both, and to issue the new manager's own credential. No test follows that guide.
