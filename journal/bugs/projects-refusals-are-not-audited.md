# A project's refused reads were not audited

Found by a separate model run that tested tenants and OpenStack.

**How it showed.** A credential asked for another project's volume, and `holdfast audit` had nothing.

**The cause.** Reads were passed on unlogged, and refused later.

**The fix.** The guard logs every read of a project's that ends as 403 or 404. It also logs a body that is too long.

**The test.** `the_audit_log_has_a_projects_padded_changes_and_refused_reads`.

**The cost.** A look for a volume that nobody has is logged too.
