# A read-only credential could wipe the audit log

**How it showed.** 180,000 requests for tokens pushed an administrator's delete out of the log of changes.

**The cause.** Every request but a `GET` was logged as a change, and a read-only credential may `POST` for a token.

**The fix.** Only administrators' requests are logged there. Nobody else can change anything.

**What it cost.** The log no longer says when a read-only credential asked for a token. The token itself names that credential.

**Tests.** `security::credentials::the_api…`, with the planted bug `readers-fill-the-audit-log`.

**The original script**, `read-only-credential-wipes-audit-log`: kept in 4 runs of 4.
