# A refused extension raised the volume's limits

Promise P6. Found by a separate model run that tested OpenStack and tenants.

**How it showed.** After an extension that the quota refused, a 1 GiB volume had the limit of one 200 times its size.

**The cause.** The driver set the limits before the size.

**The fix.** It sets the size first. That costs one more read. If the second step fails, the volume keeps its smaller limits until the call is repeated.

**Test.** `test_a_refused_extension_leaves_the_limits`.
