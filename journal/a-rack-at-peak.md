# Losing a rack at a host's peak

## The problem

In `bench-host`'s day the worst database's p99 was 782 ms if a rack was lost and came back, against 8 ms in the calm. We suspected the gateway's gates.

## What a trace showed

`e4bd899b` logs each request's class and waits. In most runs the gates held the busiest database's appends for under a millisecond on average. **It had a backlog, which it could hardly work off.**

- Its log takes 70 MB/s, in one append of at most 1 MiB at a time. So an append and its flush must take under 14 ms. With a third of the servers gone, they took 12 to 14 in the slower runs.
- The kill paused it once, for about 30 ms. **The return cost far more.** Every group caught up and changed its epoch at once, and for half a second everything took three times as long. That profile is flat.
- The benchmark's drives are of 448 MiB. We reckon that such a drive grants a group under 64 blocks of room, so each large piece first asks for more. Real drives grant 1,024.
- In one run, every few appends passed for bulk work, and waited up to 128 ms. A log was remembered once it had advanced four times, but so was a page that was rewritten in part, and such pages displaced it. A unit test repeats that.

## What each change gained

The worst database's p99 in ms, for each run, on virtual machines of 32 cores. `96aa69e2` (A, 4 s), `189b58da` (B, 7 s) and `5d2fbd03` (C, 6 s) have the switches, and the trace was on.
Each series had its own machine. Runs whose cores waited over 5 s for their host's are left out: they had 0.3 to 5.6 s.

| Change | Without | With | Kept |
|---|---|---|---|
| A drive's groups take copies back 100 ms apart. Both sides had the next two changes (C). | 215, 240, 260 | 73, 95, 162 | Yes |
| The same, with only the cutting on both sides (B) | 299, 305 | 63, 319 | |
| The same, with neither (B). In that run the log was behind before the return, which this prolongs. | 246, 573 | **684** | |
| Room as on a large drive (C) | 151, 230, 510 | 100, 185 | As `--drive-size` |
| Large appends are cut to 64 KiB, so that their hops overlap (C) | 100, 185 | 215, 240, 260 | No |
| Fetches at a quarter of the rate, or resting as long as they queued; floods that yield more (A) | No quiet run | 92 to 157 in five mixes. The return was as slow, and as long. | No |
| A log is remembered once it has gone 32 KiB | Not timed alone | No run of C showed appends as bulk | Yes |

Taking turns has a price: beside guests, a copy may begin to catch up as much as 3 s later. So a group waits only while three drives take its writes and two copies are whole.

**The target, three times the calm p99, is still missed.** In runs this short, the kill's own pause is over it. A flush still [waits for all its volume's groups at once](planned-restarts.md#under-load-the-pauses-join-up).

## Volumes that have earned no rate

In virtual time, twelve volumes started beside other work and asked for 37% of a thin network. A surge came 3 s later.

| Beside | Their share before and in the surge | Now |
|---|---|---|
| A path that had become slower, or loads | 37%, 37% | The same |
| Four scans | **23%, 4%** | 37%, 35% |
| An overload of commits | 22%, 10% | The same |

We guessed that they should earn beside a short queue. That changed no share (`189b58da`). The scans had taken their own queue for the path's length, and kept it while commits yielded to it.
Bulk work is now also held to what the lane's writes allow, while those meet a queue. Doing so only in an overload gave 37% and 29%. The worst volume's p99 fell only from 2.5 to 1.6 s.

In the last row they share what is left with those that surged. Nothing tells the two apart, so that stays a known bug.

## Not tried

Profile-guided optimisation, and anything more for merges, backups or planned restarts.
