# Imports and backups that looked right

Promise S9. A separate model run, playing an operator, found these on 51c2451f.

| What was done | What happened |
|---|---|
| Import half of a qcow2 file | Exit 0, and zeros for the rest |
| Kill an import | A half-written volume under its final name |
| Export a snapshot | It stayed readable on the gateway's socket |
| Export to `-` | A file of that name |
| Follow the documented backup | The credential could write the volume and not read its snapshots, and the copy was of a disk in use |

## The image

QEMU reads zeros beyond a file's end. `qemu-img check` notices most cuts, but allows the last cluster to be short, and a cut there loses up to
64 KiB in silence. So `hypervisor/src/qcow2.rs` walks the two levels of tables, and demands that all they point to is in the file. The check then runs too, for other damage.
Leaked clusters pass, since any crash leaves some.
The tables give compressed data's length only in sectors. Demanding the whole last sector was tried, and refused sound files that a running QEMU had written. So a cluster that the file's end may have cut is unpacked.

A raw file can only be watched: its inode, length and time of change must be the same after the copy as before. A cut made earlier cannot be seen, nor a write to a block device.

## The name

| Design | Why not |
|---|---|
| A flag "unfinished" on the volume | A stored field, which every request that takes a name would have to consult. A script that only looks for the name is still misled. |
| A random temporary name, then a rename | A repeat cannot tell which leftover is its own. |
| `NAME.importing`, then a rename | A user may have a volume of that name, and a repeat would delete it. |
| **`_importing.NAME`, then a rename** | Chosen. No release has allowed a user's name to begin with `_`. |

These were weighed by reading, and only the last was built. It stores nothing new: the name is the state, and the catalogs save it like any other. The name also excludes a second import.
That deletes the first one's volume only if it has no client. If the first was merely between two steps, it fails, because [each step keeps to one id](import-deletes-another-volume.md).
The import also demands that its own attachment was the one that let go, since a forced detach could have dropped writes that a later flush would not miss.

Managers do not free a leftover by themselves. They cannot tell a dead import from a suspended one, so `status` names it, and a repeat or a delete frees it. Ctrl-C during the copy ends only `qemu-img`, so the command clears up.

The rename is one intent, which reserves the new name as a creation does. It broke one assumption: a name had passed only to higher ids. A reload takes volumes in order of id, so removing
the deleted holder of a name would have struck out the older volume that had just taken it. `map rebuild` still gives a contested name to the higher id, and keeps the other as `NAME.ID`.

## Exports and backups

An export of a snapshot is now ended by its id, so those on other gateways stay. Two commands that copy one snapshot on one gateway share an export. If the one that made it ends first, it leaves it and says so.

An export of a volume still cannot keep a guest from connecting during the copy. Tools on the holder's host share its attachment by design, and a hidden snapshot would double the space of a volume that is then rewritten.

`backup` is a role, and not a new field in a certificate. So it is rotated, listed and revoked like any other, and an older build refuses it instead of taking it for an `nbd-client`.

**The tests** are `images::`, `nbd::a_backup_reads…`, the manager's `names::`, and those in `image.rs`.
