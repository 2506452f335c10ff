# The comparison of a large, empty qcow2 file took half a minute

A separate model run that tested the operator's tools found this: 27 s to export an empty volume of 500 GiB, against release 2's 0.7 s.

For so large a file, QEMU caches tables in pieces of 4 KiB, and so maps 32 MiB at a time. After each, `qemu-img compare` asked the gateway about the next 2 GiB: 16,004 requests, against 404 at 200 GiB.
It is now told to cache whole tables, which costs nothing when a file is read in order. The test is `a_large_one_is_compared_a_whole_table_at_a_time`.
