# An old image blocked its own succession

Reproduction: `late-survivor-old-image-blocks-succession`.

**How it showed.** A lone survivor's drive went back in time. The group stalled, and status advised `accept-loss`. Stopping that one drive
brought every saved write back.

**The cause.** A successor was sought only if no voter answered. A voter that the others had exposed as an old image was still a voter.

**The fix.** A successor is also sought if every voter that answers is exposed. The search is unchanged, since it already allows for one old
image among the answers.

**Tests.** `a_survivor_that_is_an_old_image_is_succeeded_as_if_it_were_gone` catches the planted bug `old-image-blocks-succession`.

**The cost.** None.

**The original script** said kept in 1 run of 1, of three tries.
