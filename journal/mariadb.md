# MariaDB through the same cuts

**The problem.** PostgreSQL was the only database that had [judged a power cut](real-guests.md). It writes 8 KiB pages through the guest's cache.
InnoDB writes 16 KiB pages by direct I/O, through a doublewrite buffer, and has one circular log.

**One campaign.** The cuts, the ledger and the checks are the same. A database adds only a file of shell in the guest and a few names on the host.
sysbench does not log transactions, so its clients run `oltp_write_only` with a numbered transfer in each transaction, and write a line to the ledger after each commit.
So unlike pgbench's, this ledger is written by code of ours.

**A guest of its own.** One guest with both databases would make every test unpack MariaDB on an emulated processor, and everyone download it.
Its packages are only unpacked, since installing them would start a server. So the suite does not run it, and it can break unnoticed between releases.

**It can fail.**

| Planted fault | Result |
|---|---|
| The guest's kernel is told that the disk has no cache, so it sends no flush | Three seeds of three failed at the first cut. The first damaged client had lost one confirmed transaction. |
| 4 KiB of a table is overwritten before recovery | `CHECK TABLE` found the B-tree corrupt. |

We did not run it against a planted bug.

**The result.** `holdfast-lab guests --seed 1 --cuts 20 --mariadb` kept all 1,650 confirmed transactions through ten cuts of the storage and ten of everything.
That is one run, of 23 minutes, on four cores of a machine whose load was over 200. The load is why there were so few transactions.

A second run, with seed 2, kept everything through ten cuts and then could not unmount its disk. The script had probably gone on while the killed server's threads were still ending. It now waits for them.
