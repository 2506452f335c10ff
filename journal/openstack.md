# OpenStack, and encrypted volumes

Hosts do not type `holdfast volume create`; their platform does. This is how the Cinder driver, the Nova add-on and `--key-file` came to be as they are.
Times are from five cores of a machine that was busy with other work.

## Decisions

| Question | Chosen | Not chosen |
|---|---|---|
| Who is the guest? | The add-on puts the instance and the gateway in Nova's connector. The same holder on a second gateway is then a migration, with no code for it. | Reading Cinder's attachments. A backup that fails to attach calls `terminate_connection` too, and would end the guest's. |
| Does a migration give `from`? | No. | With it, a source whose release was lost would pass for the guest's place, and the real guest would be shut out. Without it that migration is only refused. |
| Evacuation | Nova's detach is the word that the guest has gone. The driver forces the release once the gateway has been silent for 5 s, and strikes out the deposed attachment. | `gateway evacuate`, which a project may not call. Leaving it deposed bars the guest's next migration, and its resumption too. |
| Cached images | All clones share one snapshot, named after the image volume's generation. | A snapshot for each. A volume can have only 1,000, and deleting one renews every other clone's permit. |
| A sixth ancestor | The new clone is flattened while Cinder still shows it as `creating`. | Flattening its source, which its tenant may attach at any moment. |
| Where the LUKS header goes | Inside the volume's size. | Added to it. Cinder's backups and migrations copy exactly the size, and would cut off the end. |
| How a volume gets its header | `create` and `import`, under another name until they finish. | An `encrypt` command, which could overwrite data. |
| vhost-user | A flavor's property, which also shares the memory. | Using it whenever memory is shared. That would open every huge-page guest to the gateway unasked. |
| Guests' networks in the check | Neutron's real API, with taps on a bridge. | A stub with no networks, as in the first commit of `integrations/openstack`. Tempest then reads no data back. |

An os-brick connector was not planned. But Cinder attaches every encrypted clone, to change its key, and fails without one. It also brought backups, and moves between back ends.

## What went wrong

- **A vhost-user guest did not boot:** `Boot error`, from a disk that booted over NBD. The first guess was an overflow in SeaBIOS, and the fear was wrong data.
  It was the emulator. A partition's boot sector is read to the address where the first one ran, and QEMU does not see another process write there, so it runs the code that it had translated.
  Two boot records that differed only in clearing that place first settled it: one failed, and the other booted.
- **A vhost-user guest did not migrate.** Nova strips `<source>` and `<access>` from the memory of every migrating guest. It also finds disks by a serial number that
  vhost-user disks cannot have. So the add-on rewrites both, and finds disks by the volume's id in their attachments.
- Cinder's older consistency groups fail, and do not fall back, when a driver leaves `create_group` to Cinder.
- Waitress once sent a body twice, which failed a migration. Gunicorn serves the APIs now. Barbican's first requests race to load its policy, so it has one thread.
- Nova refuses an image whose boot sector has no partition table.

No bug of Holdfast's own showed.

## Results

`scripts/check-openstack` at 307ef760, from a fresh installation, took 21 minutes.

| | |
|---|---|
| Tempest and cinder-tempest-plugin | 427 passed and none failed. Of 37 skips, 25 are Tempest's own, for bugs of OpenStack's. Four tests of `luks2` and `plain` are left out, and fail if they are run. |
| Again over vhost-user | 10 passed |
| Two guests with three volumes each | Every saved write was read back after three migrations, a cut of all storage and an evacuation. |
| Fifty volumes from a cached image | 13.9 s for 8 MiB, and 11.2 s for 1 GiB. The first volume took 2.3 s and 9.9 s. |

The drives there flush at once, so those cuts test the attachments, and would seldom catch a flush that was answered early. PostgreSQL's drives take 40 ms.

PostgreSQL on an encrypted volume (`holdfast-lab guests --encrypted --cuts 10`) had all 1,049 confirmed transactions after five cuts of the storage and five of everything.
No drive held a table's name, a setting's or a file's. The same search must find all three in the runs without encryption, and does.

## Not done

dm-crypt was not run, since this kernel has none. Nor were AppArmor, services that are not root, KVM, or a move from a back end of another kind.
`luks2` would need a kernel block device on the compute host.
