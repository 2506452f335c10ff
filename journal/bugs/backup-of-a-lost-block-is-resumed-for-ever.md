# A backup that met a lost block was resumed for ever

**Found.** A separate model run that tested backups found it by reading. The guest rewrites the block, and yet no backup succeeds again.

**Cause.** Each command first finishes the unfinished backup, whose snapshot still lacks the block.

**Fix.** If that fails with `EIO`, the command takes a new snapshot and reads the same range there. If it can, it starts afresh. Starting afresh without that look would send the volume up to the block again at every run, and fill the store.

**Test.** `backups_go_on_once_a_lost_block_is_rewritten`.

**Cost.** That command needs the quota for one more snapshot.
