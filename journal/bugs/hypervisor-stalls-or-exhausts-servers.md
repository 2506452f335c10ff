# One hypervisor stalled every guest, or exhausted a server's memory

**How it showed.** One frame of 32 million empty lists took a server from 22 MB to over 1.3 GB. Repeated, it made another tenant's commit wait 8
to 18 s. And 106 KB of reads, whose answers were hardly collected, took 1.7 GB.

**The cause.** Every peer had the same limits, a frame was decoded before its sender's role was looked at, and every limit was for one of
a gateway's 65,536 possible lanes.

**The fix.** [One budget for each gateway](../../crates/base/wire/README.md#a-gateways-budget). A lane's frame is at most 288 KiB, unless it is a
report to a manager, and that is judged before it is decoded. `from_lane::vet` then ends the connection at any kind of message that a gateway
has no business sending. A gateway has 256 lanes, which share one allowance of memory and one read in each turn. A primary bounds what
one gateway has at its drive, since a gateway could otherwise get a fresh window from each lane, or by opening its stream anew.

The first design only ended the longest connection when a gateway held too much. A reviewing model pointed out that an honest gateway with many
busy volumes can reach any such limit. So the transport first stops reading from it, and ends a connection only at three times that.

**What it cost.** A gateway with over 128 MiB of uncollected answers at one shard waits on all its lanes there. Speed was not measured.

**Tests.** `hostile_lanes` in `runtime`, and `old_permits::more_lanes_get_a_gateway_no_more_reads_at_once`. `every_field::` in `testing/fuzz` puts
extreme and false numbers at every byte of each message that a lane sends to a core, and checks that a neighbour is still served. It also holds
the heap of that whole small cluster to 8 MiB at every instant. The planted bugs are `lanes-send-frames-of-any-size`, `memory-budget-for-each-lane` and `read-window-for-each-lane`.

**The original script**, `hypervisor-stalls-or-exhausts-servers`: kept in the last 3 runs of 3, and in none broken. The script encodes the protocol by hand, so it was run from a copy whose encoding had been brought up to date. Runs in which that copy could not yet decode a later change to the protocol were "not reached", and are not counted. In
the first run a server grew by 146 MB, and the longest commit was 0.05 s.
