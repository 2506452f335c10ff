# When the copy with the longest history is damaged

## The problem

After a power cut, the voter with the longest history is the authority. Suppose it has lost a block of its last writes, and no
other copy has that version. Another voter, the understudy, has the block's older version intact. We made it the source, since
"every voter holds all that was reported durable".

A [review](review.md) showed that this is false of an image taken since the drive's last start. Two worlds look the same from
every drive:

1. The write was never reported. The understudy just lost its cache, and going back is right.
2. The write was saved. The understudy is an old image, or lies about flushes, and going back breaks promise 1 in silence.

It took three faults, so we first only narrowed it, by saving `settled` sooner. That was the wrong instinct. No narrowing closes
it: a record that a write was reported cannot be durable before the report, short of a second barrier in every commit.

## Options

| | World 1 | World 2 |
|---|---|---|
| Go back, as before | right | **wrong data** |
| Mark the block lost | **destroys an intact saved block**, and up to 1 MiB if the damage is in a map | an error, which is right |
| Stall until an operator decides | costs time | costs time |

## The choice

An understudy must pass the same test as an authority: a second voter has no more than it has, so at least one of the two is
genuine and neither holds the write. With three voters and one damaged drive that is always so, and nothing changes. A copy that was
dropped for booting late can still be that second. Otherwise the group stalls, reads the damaged blocks again now and then,
status says why, and `holdfast accept-loss` goes back to the understudy.

The price is that a group which is down to two copies, loses power, and has damage in just the writes that were in flight needs
an operator where it used to recover. A whole group waits for one block. We took that over both ways of being wrong.

The plot `old-image-beside-damage` in `holdfast simulate --profile ambush` builds world 2. With the old rule planted
(`understudy-needs-no-second`) it breaks promise 1.

## What no rule can see

The plot first damaged any recent block, and 5 seeds in 100 still went back. There the damage had hit the drive's very last batch,
which no later entry vouched for, so the store dropped it as a torn tail. Then no copy has a trace of the write, just as if every
one had lied about its flush. Torn tails are normal after a cut, so stalling on them is no option. The README states that limit.

In 4 seeds of about 1,700 the plot still met that case: the damaged copy came back one to three operations short of what was saved.
Our first guess, that no later batch had followed, was wrong. The last batch had reused the very place that was then damaged, so
such places are now left out.
