# A name was taken for another than the one that was meant

A separate model run found both by using the product as an operator would.

## `Rack1` and `rack1`

**How it showed.** They counted as two racks. Groups had two copies in one real rack while `status` said "Healthy", and that rack's cut stopped 9 of 34 groups.

**The fix.** Managers refuse to enrol a drive whose rack, or server, has a new spelling of a name in use (`manager/src/decide/spellings.rs`). Names are alike if they have the same letters in any case and the
same numbers, whatever the punctuation and leading zeros. A pair that release 1 let in goes on serving, and `status` names it and withholds "Healthy".

| Option | Why not |
|---|---|
| Fold the name before it is hashed into a `RackId` | Stored records hold the old hashes. While both were about, one rack would pass for two. |
| Record the spelling that came first | Racks that really are `A` and `a` would be merged unasked, and a cluster of three would be left with two. |
| Check only in the server's command line | It does not know the other racks. |

Two servers that bring two spellings at once cannot both start, because a new drive is recorded before it counts its first start. Two *old* servers that are both given a new rack's name in the same
few milliseconds can, and `status` then names the pair. Cyrillic and Greek letters count as the Latin ones that their capitals look like (`a_letter_of_another_script`).
Unicode's own table of confusables would be too wide, since it is made for security and we refuse a server on its word.

## `remove --drive SERVER:SLOT` after a swap

**How it showed.** `status` said that `holdfast remove` retires the drained drive, and showed no way to name it. By its slot, the command drained and retired the new one.

**The fix.** For a removal, a slot that has had several drives stands only for one that is being drained (`manager/src/decide/slots.rs`). Otherwise the refusal lists them, with what has become of each. That also holds when the
command is repeated. `status` gives the whole command, with the id. Always choosing the absent drive would have been worse: whoever meant the present one would be told that it can be pulled.

The tests are `spellings::` and `slots::` in `manager/tests/manager`.
