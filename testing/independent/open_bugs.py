"""Stories that fail because of a bug that is still open. They are played only when named, and by each.py.

Take a story out of this list when its bug is fixed. The ids are those of docs/promises.md.
"""

OPEN_BUGS = {
    "early-destination": "a destination with `-incoming defer` that started before its source gets EIO (G8)",
    "late-drives": "a drive that appears after its server has started is never opened (L1)",
    "wrong-key": "a process whose cluster file has another checksum key is let in (G8, C10)",
}
