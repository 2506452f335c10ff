# `local remove` blamed a server when etcd was slow

Promise C10. Found by the test suite, on an overloaded machine.

**How it showed.** Just after `holdfast remove` had succeeded, `local remove` said that the server may still hold copies, and advised that same command. The managers' logs show that etcd was silent for five seconds.

**The cause.** One message covered both a server in use and a map that was not known to be current.

**The fix.** It waits for a current map, and says so if it gets none. That costs up to 30 s while etcd is away.

**Test.** `a_local_server_is_not_blamed_for_a_silent_etcd`.
