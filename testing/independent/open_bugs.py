"""Stories that fail because of a bug that is still open. They are played only when named, and by each.py."""

OPEN_BUGS = {}
