# Two paths to one device were served as two drives

Reproduction: `two-paths-to-one-drive`.

**How it showed.** A server was given both paths of a dual-ported drive. Both came up and overwrote each other, and after a plain restart
the volume no longer answered.

**The cause.** Twins were sought only within a shard, and neighbouring drives go to different shards. On a blank device each path was also
formatted with an identity of its own, so there were no twins to find.

**The fix.** A server's shards share one table of identities (`replica/src/drive/claims.rs`). A drive claims its identity before its first
write, and if that is taken, neither drive serves. Blank drives take turns at being formatted, and each is read again when its turn comes.
One that hangs for 30 s in its turn is failed, so that the others can go on. The search within a shard is gone.

**What was weighed.** Reading every drive's identity before the shards start is simpler. But one hung drive would then hold up the
others, and the simulator would not run that code.

**Tests.** `twins_in_two_shards_both_fail_and_only_one_writes_even_if_the_device_is_blank` runs two shards on one device in 150
interleavings. It catches the planted bugs `twins-both-serve` and `blank-twins-both-formatted`.

**The cost.** A server's blank drives are formatted one after the other. A copy of a drive that is put into the same server now takes the
original out of service too, whichever shard it falls to.

**What remained.** Two different *servers* that are given the same device share no table. [A mark on the drive](two-servers-share-a-device.md) now keeps them apart.

**The original script** said kept in 2 runs of 2.
