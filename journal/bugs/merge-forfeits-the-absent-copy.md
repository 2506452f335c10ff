# Without a witness, a merge did not wait for the absent copy

A separate model run that tested the replication core found it. One of three drives was off while a snapshot was merged away, and eight blocks then rotted on the other two. The merge had given them new versions, so the
third could not prove its good blocks, and erased them. Merges now wait for it. [The cause, the fix, its cost and the test](remove-erases-a-former-witness.md) are shared with two other bugs.
