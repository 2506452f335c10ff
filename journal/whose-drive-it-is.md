# Whose drive it is

One class of bug: a server decided by itself that a device was its to use.

## How it showed

| Case | What happened |
|---|---|
| Three running servers were cloned with their drives, under new names | The copies had the same count of starts as their originals, and the later start won. All 8,192 flushed blocks read as older data, and `status` advised formatting the only current drives. |
| Two servers could reach one device | [A lease](bugs/two-servers-share-a-device.md) kept them apart, but a write that was held up for 5 s outlived it. |
| Both found the device blank | One could format it after the other had begun to use it. |
| Any boot | The lease could not tell a boot from a twin, so [every boot waited 10 s](bugs/mark-is-not-proved-ones-own.md). |

No timer is safe against a delayed write, so more guards on the lease could not have ended this.

## The design

[The format](../docs/design/on-disk-format.md#the-owner) has the rules. In short:

1. The superblock names a server and a host. Only `drive format` and `drive adopt` choose them, much as with LVM's system id.
2. Before its first write, a server asks the managers whether that identity is in use in another place. This is for what a name cannot settle: a clone with the same name and host id, and a copy that somebody has adopted.
3. Block 2 stays as an alarm, which stops a server within a second when another process marks the device.

The lease, the door, the turns at formatting and the server's formatter are gone.

## What was weighed

None of these others was built.

| Option | Why not |
|---|---|
| Refuse the copy when it enrols | It has been recovered by then, which writes. That is harmless for a copy, but not for a second path to the same device. |
| Watch the device for another's writes, as ZFS does | It sees nothing of a copy, so the managers' check would be needed as well. And it needs a wait at every start that cannot be told from a clone's. |
| The owner in block 2 | That has one copy and no barrier, so a cut could strand the drive. |
| Mark a refused copy as outdated | It may be the very same device. So the *original* counts another start instead, which makes every earlier copy an old image. |
| Let a refused namesake run on | Its connections displace the original's. It ends with status 78, as a gateway's twin does. |
| `drive format` reads the server's settings for the name | There may be none yet. A drive can be given to a host alone, and the first server there to open it adds its name. |
| Refuse to start without `/etc/machine-id` | Many containers have none. They share one host id, and the name and the managers' check still hold. |
| `drive adopt` refuses a device that is in use | An idle owner leaves no sign on the device. The command trips the alarm instead, and waits 3 s. |

A drive now needs one manager's answer before it is recovered. It could not serve without one before either, since it must enrol. The answer needs no etcd.

## What it costs

- A new drive needs `drive format`, and a moved one `drive adopt`. The server lets go of such a device and takes it up again by itself, so neither needs a restart.
- A drive of release 1 waits 10 s once more, since a server of that release may still hold its lease.
- A drive whose server has a new IP address waits 3 s. A server that boots within 2 s of its last report waits out the rest of those.

## What is left

- A clone with the same name and host id, or an adopted copy, takes the drive if it starts while no manager hears the original.
  It has [no vote](#which-medium-it-is) on another medium. If it is the same device, both can write to it until the original reads the mark: for a second, or longer if it is paused. The original is never told to format its drive.
- An operator who adopts or formats a device while its old server is paused, or has a write on its way, gets the same.

## Tests

`shared_device::` in `replica/tests/shard` replaces the lease's tests, and the three known bugs among them. `owners::` in `store/tests/torture` cuts the power at every point of an adoption, and of the first opening of a real drive of release 1.
`owners::` in `holdfast/tests/cluster` has the clones, and times a site's return with new boot ids.
In one run on four busy cores, a guest was served 1.9 s after the servers alone had booted, and 0.6 s after the whole site had. That used to take over 10 s.

## Attacked by a separate model run

All of this ran on real processes. A loop device was the second path to a drive.

| Tried | Result |
|---|---|
| Clones of three servers start beside their originals, at the same moment as they do, or while the managers are off | The clones are refused, and 2,048 of 2,048 blocks are right. |
| Clones of one or two servers start first | They take the drives and catch up. Every block is right. |
| **Clones of all three start first** | **All 2,048 flushed blocks read as older data, and `status` says "Healthy".** |
| One server lists a drive and its copy | Neither is used. |
| A second server lists a device that is in use; `drive adopt` or `drive format --force` on it, under writes | It is refused; the old server lets go. Every block is right. |
| `drive format` on a locked drive, a store, ext4, XFS, btrfs or swap | Refused. A device whose data all lies beyond its first MiB passes for blank. |
| Five power cuts from 3 s into the first start on drives of release 1 | Each drive has no owner or the right one. Every block is right. |
| A drive with the last good copy of a block is swapped out | `remove` refuses, by slot and by id. The block is repaired once another server adopts that drive. |

The third row was a bug, [since fixed](#which-medium-it-is). It took a gateway that remembers none of the later writes; one that does stops the groups.
The originals then count as old images. Swapped back one at a time, they are overwritten with the older data. Swapped back together, they do not serve, and the `accept-loss` that
`status` offers loses all 2,048 blocks. With `--keep-old-data` it brought back every one.
The originals were also told that they were the copies and needed other drives. Only that is mended: the advice now says to keep an original.

## Which medium it is

The cause was that everything which identified a drive was copied with it. Now a store records [the name of its medium](../crates/core/store/README.md#the-medium), which is not.
The others below were weighed on paper.

| Option | Why not |
|---|---|
| Managers keep a mark of each drive's progress | In a site's cut they die with the servers, so the saved mark is stale just when clones are likeliest to start first. It would narrow the window for rollbacks in place, which the medium cannot see, but not close it. |
| Count more starts while a server runs | The same, with a write to etcd for each drive. |
| Wait for an operator after any change of address | A renumbered site would stall. It is kept only for devices that have no name. |
| Refuse every duplicate | One restored image must catch up unaided. |
| Let every duplicate enrol as outdated | Three of them would count starts, and make the three originals old images. Only an accepted loss would lead back. |
| Leave alone every outdated copy whose last write was cut off | An ordinary old image with an unsaved tail would need an operator. So only a displaced one is. |

Why had the originals been overwritten, when [a rule](bugs/intact-copy-is-overwritten-by-two-images.md) already guarded against that? It went by `settled`, which is saved up to a second late, and not at all once writes stop.

What is left: [a rollback in place](../docs/limits.md#every-drive-is-rolled-back). After a false `--newest`, a lone duplicate could also recruit an original that writes still waited for, and overwrite it.
That has [since been fixed](bugs/lone-copy-overwrites-an-original.md).

The tests' own rollbacks renamed an image over the drive, which now makes a duplicate. One of them stalled for that reason, so they now rewrite the same file.

### The medium, attacked by a separate model run

It looked for ordinary events that make every drive a duplicate at once. A name is read only at a start, so such a change can lie unseen until a site loses power.

| Event | Before | Now |
|---|---|---|
| A logical volume is extended to another disk or has a snapshot, or dm-crypt opens it under another name | A duplicate | A medium has a name for each disk beneath it, and any one will do. Tested on an imitation of sysfs. |
| A site of nameless disks is renumbered | Duplicates | The network cards' addresses are names too. Not tried on such disks. |
| A reload lists a drive by another path | It was closed, and then refused as its own twin. | It stays open. |
| The tests put a cache over each drive's file | Duplicates, so those tests hung. | They declare the drives newest. |

All but the last were found by reading. A drive that is closed under load loses nothing (`swaps.rs`). Reading found no fault in the lock by `O_EXCL`, or in the rule for NVMe's sectors.

These still need `--newest` if all servers meet them at once: a kernel or a controller that gives the same disk another WWID, `pvmove`, a changed member of an md array, and a file system whose inodes
change with each mount. An NVMe serial as a second name was weighed, but virtual disks can share one.

### A duplicate beat its returning original

A test failed once in CI. Three duplicates stood aside, and their three originals started together. One original had to wait 2 s, since a manager had just heard of its
duplicate being recovered. The other two served meanwhile, so that duplicate was told that it could catch up. It did, and the original was refused. Every block was right, but the wrong machine ended.

The cause was that a duplicate gives up its identity when it stands aside, and took it back without asking. It now asks as a moved drive does, which gives the original 3 s.
A longer wait alone would not have done, since a recovery can take any time. `duplicates::` in `replica/tests/shard` has both outcomes.

### A displaced namesake ran on

A model run that attacked the last change paused a server, let a clone of the same name take its drive, and woke the first. Neither ended. They cut each other's connections, and both voted as that drive.
With another server away meanwhile, reads stalled in 32 runs of 32. The stale one also offered itself as a lone survivor, though 22 runs that aimed at a wrong answer got none.

A drive learned that it was displaced from a route that put it on another shard, and namesakes have the same shards.

| Option | |
|---|---|
| End the server if a route gives it another address | A namesake with blank drives moves the whole shard's address, so it could end a server that has lost nothing. Not built. |
| Put the count of starts in each route | It would also cover a clone with the same address, but routes are stored, and release 2 was frozen. Not built. |
| Such a route only makes the drive ask a manager, who compares the counts | Chosen. The answer already said so, and an enrolled drive ignored it. |

**That was not enough, and a second model run lost data with it,** in four runs of four. One server died, the second paused, and a clone with its very address saved writes with the third.
Both died, and the second woke. No route had changed and it had never restarted, so it passed for a lone survivor, served older data and overruled the third. The build before did the same at any address.

A copy can act alone only through a lease or a proposal. Both now carry their author's count of starts, and a manager refuses them if it has counted a later one. It tells that drive to enrol again, which ends its server.
The rule about addresses stays, since it ends the stall sooner.

What is left: a proposal is checked against the manager's mirror, and its swap does not guard the drive's record. So a manager that has missed the clone's whole start could accept one, if the group's config has not changed since.
Leases wait for a current mirror. Two clones that start together could also both end, as in 4 runs of 24. With release 3, both ended in none of 126 tries. We do not know that it cannot happen.

A third model run repeated the old attacks: none of 14 runs read older data. In three more, `trust-survivor` then brought back every saved block. It made no new attack, and raised three doubts by reading, which are untested:

- A stale process that needs no lease or proposal runs on, and still votes. It should lose that vote as an old image does.
- An original that pauses just as it counts a further start could reach its clone's count.
- A rebuild of the map that never hears of the clone takes the stale count.

Reading found a second way for both to run: two that start together can count the same start. Managers now tell them apart by their media, and the loser counts another as an outdated drive.

[A later entry](an-earlier-start-has-no-voice.md) takes up those doubts.
