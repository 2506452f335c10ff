"""Stories that fail because of a bug that is still open. They are played only when named, and by each.py.

Take a story out of this list when its bug is fixed. The ids are those of docs/promises.md.
"""

OPEN_BUGS: dict[str, str] = {}
