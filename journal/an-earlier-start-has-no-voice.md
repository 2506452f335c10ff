# An earlier start has no voice

A drive's count of starts used to be checked only in [proposals and leases](whose-drive-it-is.md#a-displaced-namesake-ran-on). A suspended original needs neither to vote, to recruit or to report.
Now the count travels with every message between drives, every report and every gateway's request. [The protocol](../docs/design/current-copies.md#has-a-drive-gone-back) says what each listener does.

## What was weighed

| Option | |
|---|---|
| A lone voter needs a lease to recruit | It closes one way in, and rolling forward and succession are two more. Not built. |
| A process that has been paused for 2 s enrols again | A suspended machine's clock need not show the pause, and a partition is as bad. A stall while the managers are off would stop I/O. Not built. |
| Every start makes its groups' routes fresher | A site's boot would send each route to each drive and gateway up to five more times. The model holds without that. |
| Counts ride in routes, and each listener remembers the highest | Chosen. |

A map can lose a start, since starts are not announced. A listener that only ever raised its counts would then ignore that drive for ever. So a drive that ignores a peer asks a manager, at most once a second, and takes its answer.

## The model

`testing/model/src/starts.rs` has 570,214 states, and fails without any one of its six rules. It showed that the gateway must be a listener, since three woken originals agree among themselves.

**Our wrong guess** was that a drive needs its peers' counts only when it enrols. Followers never hear each other. The model took eight steps to make one the primary and have it go on with the original.

## The doubts that were left

| Doubt | Now | Test |
|---|---|---|
| A stale process that needs no lease still votes | [It did](bugs/woken-original-overwrites-the-good-copy.md). | `starts::a_peer_is_ignored` |
| An original pauses as it counts a further start, and ties with its clone | It speaks with a count only once a manager has accepted that. The map records which opening of the drive made it. | `starts::a_further_start`, `media_of_one_name` |
| It dies at that point instead | It is outdated at its next boot, unless both media have all the same names. | `a_displaced_drive_with_the_known_count` |
| A rebuild never hears of the clone | It takes the highest count that any peer knows. | `a_start_that_only_a_peer_knows_of` |
| A manager has missed the clone's start, and accepts a proposal | [It did](bugs/proposal-outlives-its-start.md). | `a_proposal_that_a_later_start` |

## What is left

- If etcd goes back to before the clone's start, and that map is confirmed, the original counts as current again. So it does after a rebuild that hears nobody who knew the clone.
- All of a group's originals can wake together with a gateway that was suspended with them. They serve it until one of them reaches a manager.
- Processes of release 2 name no start, and are heeded as before.

## The cost

Each such message is two or three bytes longer, and one between drives costs a look-up in a hash table. We did not measure that. A drive that counts a further start may be ignored until its manager's answer arrives.
