# PostgreSQL in a real guest, through power cuts

## The problem

Every other fault test drives Holdfast with a client that we wrote, so it shares our beliefs about what a guest does. We
wanted a verdict from software that does not: QEMU, Linux, ext4 and PostgreSQL, all from Debian.

## The choices

**The ledger is pgbench's own log, written to a serial port.** pgbench logs a transaction once PostgreSQL has confirmed it,
and a log on a terminal is written line by line. QEMU appends it to a file on the host. So the ledger needs no network and
no client of ours, and it cannot share the volume's fate. Each client numbers its transactions, so comparing takes one row for
each client, and a gap shows as well as a lost tail. A transaction confirmed in the guest's last instant may miss the ledger.

**Storage is cut first, and QEMU killed afterwards.** The other order gives the drives time to finish.

**A surviving guest is crashed too, once it has shown that it carried on.** Its caches would hide a lost write, and a clean stop
would write many of them again. So every cut ends in recovery from the volume alone.

**The whole guest is an initramfs** of 89 MB, which takes 6 s to build. The volume holds only what is under test, and there is
no shared folder, which would prevent live migration later. The processor is always emulated, so every machine runs the same test.

## Making it able to fail

The planted bug `flush-dropped` answers every flush at once. Drives flush as soon as they can without being asked, so this loses
only the last moments before a cut, and an emulated guest commits slowly.

| Before cutting everything | Cuts that caught the bug | What the first damaged client lost |
|---|---|---|
| Drives flush in 40 ms | 3 of 5, over three seeds | 1 transaction |
| The same, and drives lag 400 ms for the last eight commits | 6 of 6, over six seeds | 2 or 3 |

The first would have let the bug through a test of three cuts now and then. Now the drives lag before every odd-numbered cut of
all storage or everything. Only cutting everything can catch this bug: a gateway that survives resends what it retains.

## The long run

```
for seed in 1 2 3 4 5 6 7; do holdfast guests --seed $seed --cuts 16 & done; wait
```

The program was built at f13ab6c, and the guest at c64ec74. QEMU 10.0.2, Linux 6.1, PostgreSQL 15, simulated drives, NBD. Each seed
had a cluster and a guest of its own. It took 8.5 minutes on 32 cores that were very busy with other work (load average 80 to 250).

| Seed | 1 | 2 | 3 | 4 | 5 | 6 | 7 | All |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Cuts of all storage, the guest surviving | 8 | 8 | 8 | 8 | 8 | 8 | 8 | 56 |
| Cuts of everything | 8 | 8 | 8 | 8 | 8 | 8 | 8 | 56 |
| Confirmed transactions | 1,870 | 1,978 | 1,860 | 1,780 | 1,686 | 1,810 | 1,685 | 12,669 |

None was lost, no guest saw an error, and `e2fsck -fn` and `pg_amcheck` were clean after all 112 cuts. Three more cuts passed on
QEMU 7.2. The guests found no bug in Holdfast. This is a light load, about a hundred transactions a cut; it says nothing of speed.

## What we got wrong

- The first long run failed in three of its seven seeds, each time because the guest could not unmount. `pg_ctl stop` returns when
  the pid file is gone, and we took that to mean that the processes were. The guest now waits for them. We stopped that run after
  38 clean cuts, and ran the same seeds again from the start.
- `fstrim` seemed not to free enough. The test had taken its "before" from the first report over 100 MiB, and had forgotten that XFS's
  log keeps 64 MiB. Inspecting the drives showed that the space had come back. It now names both levels: 168 MiB, then 72.
- We meant to run libvirt's embedded driver as root, but it then insists on the user that only the system daemon's package makes.
  It runs as `nobody`.

## The settings that we print

We stopped the gateway under a guest's write with no reconnect delay. With QEMU's default error policy the guest got `EIO`. With
`werror=stop` it paused, and finished the write after `cont`. So we print both a delay and that policy: libvirt 9.0 drops the
delay, and the policy is what protects its guests.

## One hang that we could not repeat

On 6291470, `postgresql_keeps_what_it_confirmed_when_everything_loses_power` failed once in CI. After the first cut the cluster came back
and the guest booted, which reads its disk. It then printed nothing for fifteen minutes. So it was stuck in its first `mount` or `umount`, or never got the command,
which reaches it through an emulated serial port.
The machine did not keep the cluster's logs. **We do not know whether Holdfast stalled a request or the emulated guest hung.**

On the same code we then tried, without one hang:

| | Cuts |
|---|--:|
| `guests --seed 1 --cuts 1 --kinds everything`, which is the failed round, nine at a time on eight cores and six at a time on a busy machine | over 340 |
| `guests --cuts 40 --kinds everything` with eight seeds, stopped early | about 90 |
| The same cluster, lag and cut under `holdfast bench`, and then reads, writes and flushes by `qemu-io` | over 2,200 |

Reading the gateway's paths that wait found nothing either. The test is unchanged. What we did change is what the next failure will tell us:
a failed test now prints the end of every log, the guest's console included, and a gateway logs any volume whose guests have waited for ten
seconds, with the groups that are silent. If that line is absent, no request was waiting in the gateway.

Since then the guest says on its console which command it has begun. And before a test gives up on a guest, it prints QEMU's `query-status` and
`query-blockstats`, and the tasks that the guest's kernel has blocked. [A cause that fits](bugs/emulated-guest-misses-an-interrupt.md) was found later.

We later ran the whole failed test 31 more times, one at a time, as `holdfast-lab guests --seed 1 --cuts 3 --kinds everything`. That is 93 cuts, on 32 cores with a
load average of 30 to 170. The code had [the strict rule for flushes](bugs/flush-succeeds-without-copies.md). Every run passed, in under three minutes, so this
showed nothing either.

A further 33 runs of the same command on 73cc1422, under a load average of 25 to 230, all passed too.
