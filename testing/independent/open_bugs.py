"""Stories that fail because of a bug that is still open. They are played only when named, and by each.py.

Take a story out of this list when its bug is fixed. The ids are those of docs/promises.md.
"""

OPEN_BUGS = {
    "early-destination": "a destination with `-incoming defer` that started before its source gets EIO (G8)",
    "survivor-dies-as-a-copy-is-counted": "an old copy that has just been counted does not succeed a lost survivor (L5)",
}
