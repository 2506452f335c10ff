# A false route in a rebuild never settles

**This bug is open,** and no fix has been tried. The `catalog` fuzzer found it after the last fix, in its 36,503rd input.

**How it showed.** The input edits what the drives answer to a rebuild of the map, after their checksums have been checked. The run then never ended, although no simulated time had to pass.

**The cause** has not been traced. Three samples of the stack were all in one cycle: a drive enrols, is given a route, adopts it, and hears of another from a peer.
A hypervisor cannot send such an answer. It takes a server that lies, or damage that a checksum misses.

**The test** is `known_bug_a_false_route_in_a_rebuild_never_settles`, which replays that input.
