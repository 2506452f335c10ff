# A move's source was erased unverified

A separate model run that tested the replication core showed it. Early in a drain, eight blocks rotted on the new drive and on both that stayed. The drain ended 12 s later, and they read as errors.
Every move now ends with a verification. [The cause, the fix, its cost and the test](remove-erases-a-former-witness.md) are shared with two other bugs.
