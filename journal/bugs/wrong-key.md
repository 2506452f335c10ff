# A process with the wrong checksum key was let in

**How it showed.** In the independent check's story `wrong-key`. One machine's cluster file had the right id and a mistyped key. Its gateway's guests got `EIO`, and
`status` advised a forced detach, which would have thrown away good writes. Its server formatted a blank drive with that key, joined, and stalled every group that it was put in.

**The cause.** Peers compare the cluster's id, and nothing tied the key to that.

**The fix.** The id is 64 bits of a SHA-256 of the key, and a file in which they disagree is refused when it is read. No message changes.

**The cost.** A cluster file from before this is refused, so such a cluster has to be made anew.

**Tests.** `cluster_file::tests::a_mistyped_checksum_key_is_refused` catches the planted bug `any-checksum-key-accepted`. The story runs it on real processes.
