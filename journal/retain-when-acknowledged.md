# Retain a write when it is acknowledged, and replay in order

## The problem

QEMU does not resend completed writes when it reconnects, and a guest that outlives a storage power cut never hears of it. So an
acknowledged write must outlive the gateway's process until it is durable. Two questions follow: when does a write enter shared
memory, and what is replayed from it? The options were weighed on paper; only the chosen one was built.

## When

**Before sending.** This was the first plan, because of one awkward history. A read sees a write that is not yet acknowledged;
the gateway dies; the servers lose power; the next read sees the old data, and a block has changed without a write. Retaining
first closes that. But every write is then copied, a write refused with ENOSPC has to be taken out again, full memory has to hold
requests back, and write-through clients, for whom this memory is worthless, still have the awkward history.

**On acknowledgement**, with the history made impossible instead: a write waits for earlier overlapping reads, as reads wait for
writes. Then nothing can see a write that is neither retained nor durable. We chose this, and the rest fell away:

- A refused write was never retained, so it cannot have displaced anything.
- A write that is durable by the time it is reported held is never copied.
- With no room, the write is just acknowledged later, when it is durable. A full `/dev/shm` is not an error.

The rule that a write waits for a read looks like something to optimise away. It is the planted bug `write-overtakes-read`.

There is one trap. A write that found no room must not be retained when room appears: its ticket would be higher than that of a
later write to the same block, and the replay would put it on top.

## What is replayed

The design said "each block's newest retained write". That needs an index by block, splitting of partly covered writes, and a
rule for when a superseded write may be released. Replaying everything in the original order needs none of them, is bounded by one
window (8 MiB a stream), and passes only through states that the group has been in or could have been in. Reads wait for the
replay of their blocks, and no flush has returned for anything in it. So we replay everything.

What makes it safe across a kill is that releases go oldest first. The planted bug `released-newest-first` shows the alternative:
killed between two releases, the gateway replays the older write alone.

## Ring or slots

A ring makes flushes trivial, but a busy volume walks through all of it, so each would keep its whole 8 MiB warm, and one slow
group would pin the tail. Slots on a last-in, first-out list use only as much as is outstanding at once.

With 1,000 volumes attached on a local cluster, each given two 4 KiB writes and then left for 12 s, the gateway's private memory
had grown by about 9 KiB a volume. 511 of them had a 64 KiB file; the others' writes were durable when first reported (drives on
tmpfs). The idle process used 0.5% of a core.

## Which guest lost its writes

After a forced takeover the retained writes are discarded, and their guest must get errors, but NBD has no guest identity. Failing
the volume until an operator steps in punishes the rebooted guest; failing only the open connections is undone by QEMU's reconnect.
Each slot therefore names the process at the far end of the socket (pid and start time), and a marker file bars that process for as
long as it runs.

## A wrong first guess

A restarted gateway discards what belongs to a volume missing from its grants, so a manager with a stale map could make it discard
good writes. The first guard was to stamp each file with the revision that attached it. That misses a change in the number of lanes,
where a list can be newer than the stamp and still be cut for the old lanes. Now the answer that gives a lane its start names a
revision, and older lists are ignored.
