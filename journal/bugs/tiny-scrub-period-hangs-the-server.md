# A tiny scrub period hung the server

Promise L12. Found by a separate model run that tested stalls.

**How it showed, and the cause.** With `--scrub-period 1ns` the pause between steps rounded to nothing, so the scrub of an empty drive went round within one turn for ever, and took memory.

**The fix** was not aimed at it. Every scrub now [reads the drive's pages and superblocks](scrub-leaves-damaged-pages.md), and we infer that waiting for those reads ends the turn. The finder's script said kept in three runs.

**Test.** `a_tiny_scrub_period_is_served`.
