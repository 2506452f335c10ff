# Both standbys hang before a cut, and one dead server then needs an operator

Promise L3. **This bug is open.** It was found after the last fix, and no fix has been tried.

**How it showed.** In the outside check's story `cut-offs-in-turn`, the drives of one rack and of one more server hung a second before a power cut. Another server did not return. One group then waited for
`trust-survivor`, although five servers of six were running.

**The cause,** as the logs show it. One of the group's copies was on a hung drive, so the other two proposed to go on without it, and named no witness. Only [a standby](../docs/design/protocol.md#who-is-the-witness) can be named, and we infer that
both were among the hung drives. A fourth drive was fit, but the power went before a manager could make it a standby. That left a record with two counted copies, and one of those did not return.

**The test** is the story `standbys-hang-before-a-cut`, which `open_bugs.py` lists. It failed in 2 runs of 2 on `f1ab9fa8`, and in 2 of 2 on `9cd4036a`, so the latest fixes did not cause it. The story pauses the managers for that second, but it also
failed in 1 run of 1 without that. In a run where an operator trusted the survivors, two such stalls ended and nothing was lost. Until this is mended, `cut-offs-in-turn` can meet it by chance.

**What could be tried.** A manager could hold back a drop that names no witness while it knows of a fit drive, and first make that one a standby. Guests would wait for one more change of the record.
