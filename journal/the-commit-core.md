# A core for the commit path

## The problem

A plain write passed through the code of every rare case. A follower attended to doubts, deltas, prunes, damage and pulls on each append, and the sequencer held the
lease, the reserve's tiers and what trims need. Their fields were public, and each function could reach the whole shard. Work on one flush for a commit, on cheaper
commits and on [changes of members](changing-members-in-an-epoch.md) would all have met in the same four files.

## The choices

| Question | Chosen | Instead of |
|---|---|---|
| How does the core reach the shard? | Two traits that `Context` implements, so callers pass what they passed before | A narrower struct, which every call would have had to build |
| Which followers do writes wait for? | Those in one of the sequencer's two lists | A flag copied from the record, with an optional backlog beside it |
| How do rare cases hear of a write? | One test on each side picks the plain way or the long one | Hooks in the core, which a plain write would still call |
| How is an ack split? | Into two types, which one file joins for the wire | New messages, which belong with making them smaller |

Admission and turns stay outside the core, since they rest on permits and fences.

## How we know that nothing changed

The simulator's full trace has every message, drive request and log line. For four seeds of each of 18 profiles, 13.9 million lines in all, it was the same
byte for byte as that of 75f44bde. No speed was claimed or measured.
