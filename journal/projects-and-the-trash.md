# Projects, the trash, and counting space

Tried as a host would use it, release 1 could not bill, delegate or undo a delete. [The manual](../docs/operating/projects.md) says what it does now.
Nothing here has been timed, at any size.

## The trash is a rename

A deleted volume keeps its record, under a name that no request can give. So catalogs, rebuilds and clones needed no new case. What a rollback replaces,
and a snapshot that is deleted under its clones, are snapshots that are hidden in the same way.

Leaving such a volume out of the index of names would have been simpler. But an intent for a volume that is not in that index counts as a creation, and a
cancelled creation is purged. Cancelling a clone of a clone could then have erased a deleted grandparent. That was found by reading, and never built.

## Purging before ENOSPC

The first design, in the commit "Add projects, quotas, confined credentials and a trash", purged once a drive's growth pointed to full within four seconds.
Its own test failed: a guest filled the last third of a 256 MiB drive within about a quarter of a second, just as the managers began to purge. Now managers tell the drives whether there is any
trash, and a drive that runs out then has writes wait, as it does while it reclaims space. The same test passes, and the forecast is gone.
The cost is up to eight seconds before ENOSPC, also for a guest whose project has no trash.

## Quotas

Usage is not stored. Each manager sums it from its mirror, with the intents. An edit that adds to a project with a quota rewrites an empty key of that project's, so racing edits
are planned again. That serialises one project's snapshots, and no other's.

## Space

Checkpoints already counted each volume's blocks. They now count each layer's too, in rows of the same table. The store's fuzzer found that a damaged index could then name such a row as a volume's, and panic.

What deleting a snapshot would free depends on which blocks two layers share, and only a scan of the index could tell. So that figure is an upper bound.
On a drive that never rests, all figures lag by up to a checkpoint, and not by seconds.

## schemathesis

Its first run made 2,939 requests and reported 39 failures. 26 were for accepting a request without a token, although the certificate was still presented. 12 were for accepting an unknown header.
One was the 503 that a delete gives for an id that the map has never had, which is deliberate. `scripts/check-api` excludes those three kinds, and also the check that every well-formed request succeeds.

Of 3,885 later cases as an administrator, two were real, and have been fixed:
`POST /v1/tokens` ignored a malformed `holdfast-seen` header, and a JSON array was accepted where an object is expected
(`"limits": [null, null]`). The check is now in `scripts/test`.

## An attempt to break it

A repeated create was answered with its batch, which skipped the redaction, so it showed the deposed guests of another project's deleted volume of that name.
The first test of this asked only once, and passed without the fix; its planted bug showed that.

On a cluster, racing clones and a resize kept to a quota, a deposed guest stayed out after an undelete, and the clone of a purged clone of a deleted volume
came back with its data after `map rebuild`.
