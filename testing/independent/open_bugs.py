"""Stories that fail because of a bug that is still open. They are played only when named, and by each.py.

Take a story out of this list when its bug is fixed. The ids are those of docs/promises.md.
"""

OPEN_BUGS = {
    "flush-after-a-freeze": "a flush succeeds for up to a second after its copies have gone (B5)",
    "flush-to-hung-drives": "a flush with nothing to save succeeds while every drive hangs (B5, G10)",
    "etcd-pauses": "a pause of etcd stops groups that have one running copy (L4)",
    "lopsided-racks": "two dead servers of six can stop all writes (L4)",
}
