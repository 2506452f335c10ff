# One guest could take gibibytes of its gateway's memory

Promises T4 and L12.

**How it showed.** A guest sent one small write, and then 96 long reads that overlapped it. The gateway grew from 17 MiB to 2.9 GiB.

**The cause.** A parked request was charged for the data that it carried, so a read or a trim of any length cost 1 KiB. When the write was
answered they all started together.

**The fix.** One function, `most_cost_bytes`, gives the most that a request can cost once it has started. Parked requests and a visitor's are
charged that, and `Volume::submit` asserts that no request costs more. So a new kind of request cannot be undercharged unnoticed.
The same guest now takes the gateway to 203 MiB.

We did not choose to start parked requests only while there is room, because something would then have to wake them whenever room appears.

**The cost.** While a read of 1 MiB or so is parked, the volume takes no further request. Guests seldom read what they are still writing.

**Tests.** `retaining::requests_that_wait_behind_a_write_are_charged_what_they_will_cost`. The planted bug is `parked-read-costs-little`.

**Review.** A reviewing model read the fix, and found no fault in it.

Replies that NBD clients do not read were [bounded for each volume later](taken-over-qemu-stalls-its-lane.md).
