# A lone copy overwrote a returning original

**How it showed.** `owners::originals_that_return_one_at_a_time` failed in one run of twelve, and lost nothing. It runs old copies of three drives after a false `adopt --newest`, and swaps the originals back five seconds apart.

1. The first original asked to enrol 40 ms after a group's primary had been handed back. We infer that the managers had no report yet under that config, and told it to stand aside. Getting in from there takes 4 s more.
2. Before that, the second copy was killed, and the third was a lone survivor.
3. Beside a lone survivor, managers let in any drive. So the second original got in, where the test expected the first.

In that order, on purpose, the commands that `status` gives brought back all 16 MiB. The original's `settled` exposed the survivor.

**The loss behind it.** We repeated that with one saved block, of which `settled` knew nothing yet. The second original was overwritten with the older data, and then so was the third, by the second.
Only the first kept the block, since its groups had dropped it. Had that drive died, the block would have been gone, with no word from `status`.

**The cause.** A displaced copy with writes that its group lacks is left alone only if writes do not wait for it. A lone survivor can drop nobody, so its recruit is still waited for.
[An earlier entry](../whose-drive-it-is.md#which-medium-it-is) knew of that, and relied on another original.

**The fix.** A displaced drive is let in only while all its groups serve. A duplicate still joins a lone survivor: it is the one whose original may have more. The advice on going back now says to stop all the copies first.
In the same order all three originals now stand aside, and `status` leads back to the block.

| Option | |
|---|---|
| The recruit refuses to be overwritten | A record cannot name a copy as left alone while it is waited for, so the primary would ask it for ever. Not built. |
| A displaced copy reports its head as settled | An unsaved last write would then stop a group that lacks nothing. Not built. |
| Managers keep it aside | Chosen. It changes one condition, and no message. |

**The cost.** If the copies were right, and two of them die, a retired original no longer ends the stall by itself. It must be formatted, or another drive added.

**What is left.** An original that is adopted with `--newest` while a lone copy still runs, against that advice, is overwritten as before.

**The tests.** `a_lone_survivor_is_given_a_duplicate_but_no_displaced_drive` catches `lone-copy-overwrites-an-original`. The cluster test's scene was wrong too: it now waits until the first original has stopped the groups.
