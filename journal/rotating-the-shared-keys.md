# Rotating the keys that machines share

**The problem.** A server's or manager's file has the key to the permits, and a manager's machine has etcd's certificate. Neither ever changed, so a revocation left both with whoever had the files. Two scripts showed that.

## The key to the permits

| Option | Verdict |
|---|---|
| Managers sign permits with their own certificates | A server would check a signature for each read of a snapshot. Servers sign passes and receipts too, so they would still share a key. |
| Managers hand the key out, and no file has it | A thief who connects once before the revocation has it for ever. |
| Sign with the newest key | A manager that has its new file would lock guests out of every server that lacks its own, against T6. |
| **A new key with each authority, and the oldest that is not retired signs** | Built. It needs no new command or record. |

A key is retired when all its authorities are revoked, and `revoke --superseded` already refuses until every process has its new file. Until then the old key signs and both are accepted. So processes may hear of the revocation in any order.

Three things had to follow.

- **A lane takes one list of grants for each revision.** So a manager retires keys by its own map before it signs, and sends nothing if it lacks the next key. It sends every lane a whole list at once, and again to any that reports an older one.
- **A flattening's proof is the sum of its groups' receipts,** which must be of one key. Each receipt now names its key, and the gateway forgets the others. A group whose stream is still open signs its progress anew, and any other starts over.
- **Release 3 reads only the first key.** So a rotation before `upgrade finish` keeps that, and says so.

**The cost.** A stream that opens, or a read of a snapshot, between a server's hearing of the revocation and its gateway's new permits is refused and repeated. The audit log calls that permit forged.
A gateway's receipt of the old key no longer stops a group that has lost its write. That gateway is refused instead, and the managers' marks still stop the group.
After the first rotation, each revocation sends all grants again. None of this was measured.

## etcd

| Option | Verdict |
|---|---|
| A certificate for each machine, and a list of revocations that etcd reads | One `revoke` would then do, with no restart. But it needs a stored authority, other flags in every member's unit, and a list without which etcd would refuse everybody. Not built. |
| `credential etcd` drops the earlier authorities at once | etcd reads its authorities only as it starts, so members that had restarted could not speak to the rest. |
| **`credential etcd --retire`, as a second step** | Built. It keeps the authority that signed the present certificate, which after a command that was cut off is not the first. |

Managers now take up a new certificate too, where they used to notice only new authorities.

**The cost** is two rounds of restarts of etcd's members. Nothing checks that an operator has made them: `credential revoke` only says that they are due.

## What is left

- A rotation in the middle of a flattening is tested only in the gateway, against scripted groups (`a_flattening_starts_over_when_the_key`). The simulator never rotates a key, and the change was not modelled.
- A stream that was opened with a permit of the old key stays open until its group's next epoch.
- Nobody else has tried to break either rotation, and the guide's steps for etcd have not been run on packaged machines.
