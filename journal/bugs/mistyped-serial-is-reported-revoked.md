# A mistyped serial was reported as revoked

Found by a separate model run that followed the operators' manual.

**How it showed.** `credential revoke` with one wrong digit succeeded, and the credential still worked.

**The cause.** Anything that parsed as a serial was taken.

**The fix.** The command names each credential that it revokes, and fails if a serial is no known credential's or authority's. It still bars that serial, which may be a forged credential's that is idle.

**The test.** `a_revocation_names_its_credential_and_fails_on_a_mistyped_serial`.

**The cost.** Away from the authority, revoking an idle credential by its serial now ends with status 1.
