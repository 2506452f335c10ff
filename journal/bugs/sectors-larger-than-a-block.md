# A device with large sectors was taken

Reproduction: `sectors-larger-than-a-block`.

**How it showed.** On devices with 16 KiB sectors, one power cut ruined saved blocks on all three copies. They had shared a sector with a
write that was under way, and the three copies lay out their writes alike.

**The cause.** A device was checked for where its sectors begin, and not for how large they are. A file was not checked at all.

**The fix.** A drive is refused if its physical sectors are larger than 4 KiB. A file is judged by the device that its file system is on.

**Tests.** `sectors_that_hold_several_blocks_are_refused` catches the planted bug `large-sectors-taken`.
`a_file_is_refused_if_its_file_system_straddles_physical_sectors` needs root.

**The cost.** Such devices cannot be used, even those whose capacitors would make them safe. For NVMe the rule was backwards: there Linux reports a size that is atomic
in a power cut, so the safer drives were refused. They are now taken. That was tested only on an imitation of sysfs.

**Btrfs.** Its files name no device, so the first fix still took them. The table of mounts gives one of its devices, and sysfs the rest, and each is now judged.
`a_file_on_btrfs_is_judged_by_each_of_its_devices` adds a misaligned second device to a real one. It needs root and a kernel with Btrfs, so it has no planted bug; it failed before the fix.
A file on NFS, FUSE or ZFS is still taken, because the kernel does not say what lies beneath it. So is one on Btrfs if the server cannot see that device in `/dev`.

**The original script** said kept in 2 runs of 2.

**The review** of the fix for Btrfs tried a bind mount of a subvolume with a space in its path, and removing the device that had been mounted. Each was judged rightly.
