# A rebuild could put a part of the map to use

**How it showed.** It was found by reading. If etcd went back to a copy from the middle of a rebuild, or two etcds shared the rebuild's transactions, the last one still took the marker
away. That map lacked volumes, and its horizon made every drive confirm it.

**The cause.** Each transaction was guarded only by the marker, which both etcds had.

**The fix.** The rebuild reads etcd back before its last transaction, and stops unless it holds exactly what was written. The last transaction requires the newest key that was read.

**What was rejected.** Making each transaction require those before it. They are sent eight at a time, and some only delete, so they leave no key to require.

**The cost.** A rebuild reads the map once more.

**Tests.** `map_rebuild::a_rebuild_does_not_finish_in_an_etcd_that_has_lost_a_part_of_it` takes etcd back at each step. The planted bugs are `rebuild-finishes-a-part` and `rebuild-finishes-elsewhere`.
