"""Stories that fail because of a bug that is still open. They are played only when named, and by each.py.

Take a story out of this list when its bug is fixed. The ids are those of docs/promises.md.
"""

OPEN_BUGS = {
    "two-dead-drives-and-a-new-witness": "a group is given up while its drives hold every saved write (D8)",
    "trusted-young-image": "a returning drive's newer write is overwritten in silence (D8)",
    "staggered-cut-in-a-move": "a group that counts two copies on one server names no witness (L3)",
    "early-destination": "a destination that started before its source gets EIO (G8)",
    "deleted-snapshots-make-room": "deleted snapshots keep their space while a group has a witness (S8)",
    "managers-restart-in-the-dark": "managers wait for dark drives that no group needs (Q9)",
}
