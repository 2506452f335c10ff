# A revoked server's file could forge tokens for ever

**How it showed.** After a server was revoked and the authority rotated, a token made with the key in that server's old file still read the API.

**The cause.** Tokens were signed with the permit key, which every server has and which never changes.

**The fix.** A manager signs a token with its own private key, and the token carries that manager's certificate. It is judged like any
other credential, so it dies when that is revoked.

**What it cost.** A token is over a thousand characters long, and each request that shows one costs two signature checks. Tokens end when the
manager's old credential is revoked after a rotation. The permit key still cannot be rotated, as security.md says.

**Tests.** `only_a_manager_that_is_not_revoked_can_sign_a_token`, with the planted bug `any-credential-signs-tokens`.

**The original script**, `revoked-server-forges-tokens`: kept in 4 runs of 4.

## Three smaller holes, which had no script

- A command run by root obeyed a `.local/cluster/cluster.toml` that anyone had put in a parent folder. It and its two folders must now belong to
  the user or to root (`one_that_another_user_has_planted_is_not_found`). So root names another user's local cluster with `--cluster`.
- Drives that are files were made readable by everyone. They now have mode 0600.
- A thief of the authority's key can make `credential revoke --superseded` refuse, by keeping a connection open. The refusal now lists the serial
  numbers, by which they can be revoked regardless. That has since had [a full fix](thief-delays-revocation.md).
