# A tenant could hide its change from the audit log

Found by a separate model run that tested tenants and OpenStack.

**How it showed.** Requests that were padded with spaces, `&` or zeros were obeyed, and their entries showed only the padding.

**The cause.** The log kept the first 400 characters as they were sent.

**The fix.** It keeps the decoded path, the parsed query and the parsed body, with every field. Only a single text of over 256 characters is cut.

**The test.** `the_audit_log_has_a_projects_padded_changes_and_refused_reads`.

**The cost.** An entry can take 20 KiB, so a tenant can fill the log that projects share in fewer requests. Administrators' entries are apart.
