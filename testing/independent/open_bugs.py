"""Stories that fail because of a bug that is still open. They are played only when named, and by each.py.

Take a story out of this list when its bug is fixed. The ids are those of docs/promises.md.
"""

OPEN_BUGS = {
    "early-destination": "a destination that started before its source gets EIO (G8)",
    "limping-witnesses": "a group whose copy and standbys all limp saves to two drives, and may need an operator (L3)",
    "wandering-limps": "the same, by chance (L3)",
    "managers-restart-in-the-dark": "managers wait for dark drives that no group needs (Q9)",
}
