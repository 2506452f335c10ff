# Two managers added at once make a second majority

**How it showed.** By reading, and then in `councils::two_managers_added_at_once…`. Three managers become five, and only one of the old three has the new file. etcd is forked and the network split.
Two of three grow a volume on one side, and three of five show it as it was on the other. Replacing even one machine could do the same, if the old one was only cut off: both then spoke as manager 0.

**The cause.** Each process counted managers by its own cluster file, and knew them only by their indexes.

**The fix.** [The map has the list](../../docs/design/old-maps.md#how-the-managers-change), with addresses. Servers no longer know how many managers there are.

| Option | |
|---|---|
| Refuse a file that differs by two | Two edits in a row pass, and so does a restart. |
| Change one member at a time in the map | Each step still has to be noted and followed before the next. A replacement takes two steps, and passes through a council of two. |
| Both lists at once, and then the new one | **Chosen.** The same two steps serve any change. |
| Keep the list in the electorate | Half of the drives may change that record, and every new drive does. |

**What we would have missed.** Majorities that overlap are not enough. Managers 1 and 2 endorse a drop under the other etcd. Manager 1 restarts on this side and agrees to five. Then 0, 3 and 4 have all run since the
rivals were heard, and would release the survivor. That is the model's mutant `HearRivalsAgain`.

**The cost.** Most managers can no longer move at once without `map confirm` or a rebuild, and that includes a sole manager and one of two. A group whose other two copies are already silent when the council changes waits as if the managers had restarted.
The simulator does not change its managers. Scripted tests, the model and one test on real processes do.

**The model** checks one manager becoming three, and one of two being replaced, in 362,000 states each. One of three being replaced also held, in 4.4 million, which is too slow for the suite. Five managers did not finish in a minute.

## Trying to break it

A separate model run, which wrote none of this, attacked it with scripted tests and real processes.

| Tried | Seen |
|---|---|
| A manager with an empty etcd and a file that lists only itself rebuilds the map. The other two hear no server. | **A stale answer.** The rebuild dropped the council without a word. That manager grew a volume, and the others showed the old size. A rebuild now always keeps the council, so only `map confirm` replaces it. |
| `map confirm`, while the one manager that is left still has the old file | **It put the lost council back,** and every command failed again. A council is now installed only if most of it runs with the same file. |
| Three become five. After each of the four writes to etcd, all restart, or etcd is lost too. | The change ended, with one majority. |
| Real processes: every manager gets a new address while a rack is dark, with etcd and then without | Data intact. This caught a fault in the second fix: just after a rebuild the managers had not heard each other, and the command said "Confirmed" without acting. It now fails and says why. |

Only read: votes of two councils that meet at a primary, which asks again; a fork that begins while a step is still an intent; the guards that a transaction shares.
`map confirm` gives up silent drives along with the managers. The guide and `status` now say so.
