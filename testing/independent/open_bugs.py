"""Stories that fail because of a bug that is still open. They are played only when named, and by each.py.

Take a story out of this list when its bug is fixed. The ids are those of docs/promises.md.
"""

OPEN_BUGS = {
    "two-dead-drives-and-a-new-witness": "a group is given up while its drives hold every saved write (D8)",
    "trusted-young-image": "a returning drive's newer write is overwritten in silence (D8)",
    "staggered-cut-in-a-move": "a group that counts two copies on one server names no witness (L3)",
    "lost-file": "a flush hides the loss of one volume's retained writes (O2)",
    "split-fork": "both sides of a fork can change one volume (C1)",
    "etcd-from-the-middle": "a forced detach cancels a change that had succeeded (C1)",
    "flush-after-a-freeze": "a flush succeeds for up to a second after its copies have gone (B5)",
    "flush-after-a-freeze-by-any-way": "the same (B5)",
    "flush-to-a-paused-gateway": "the same (B5)",
    "flush-to-hung-drives": "a flush with nothing to save succeeds while every drive hangs (B5, G10)",
    "tcp-rollback": "a TCP client that reconnects goes on with a changed disk (O2)",
    "contained-gateway": "a gateway in a container forgets an idle guest (O2)",
    "late-redial": "a program that redials late enters the next volume of its name (O2)",
    "deposed-while-away": "a guest whose disk was taken waits, instead of getting EIO (O2)",
    "early-destination": "a destination that started before its source gets EIO (G8)",
    "half-refused-and-a-restart": "a snapshot holds half of a write (S1)",
    "half-written-without-memory": "a snapshot holds half of a write (S1)",
    "growth-after-a-loss": "space that is added after an accepted loss reads as errors (G13)",
    "deaf-client": "a client that reads no replies holds its gateway's memory (L12)",
    "trim-on-full-drives": "at times, trimming a volume that once had a snapshot frees nothing (L8)",
    "deleted-snapshots-make-room": "deleted snapshots keep their space while a group has a witness (S8)",
    "flatten-past-a-lost-block": "one lost block keeps a flattening from ending (D3)",
    "lopsided-racks": "two dead servers of six can stop all writes (L4)",
    "managers-restart-in-the-dark": "managers wait for drives that no group needs (L1)",
    "confirmed-once": "managers that restart forget `map confirm` (L1)",
    "removed-rack": "a rack that has been removed counts as dark (L4)",
    "notices": "drains and maintenance claim an effect that they did not have (C10)",
    "pending-snapshot": "`status` is silent about a snapshot that stays pending (C10)",
}
