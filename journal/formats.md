# One shape for each release

**The problem.** Every format demanded one exact version. Between 79b26d2 and 51c2451f five of them changed, and nothing converted.
postcard is positional: with one plain field added to `GroupRecord`, 19,579 of 20,000 old routes failed to decode and 421 decoded wrongly.
The golden tests kept digests, which said that a format had changed and not whether old bytes still opened. Their one file conflicted
in 48 of 416 merges.

**The options.** Only the last was built.

| Option | Why not |
|---|---|
| A tagged encoding, such as protobuf | Release 1's bytes need a positional reader anyway. Rows hold 96 bytes. An old build drops unknown fields in silence. |
| A copy of each type for each release | `GroupRecord` lies within a dozen other types, and each would be copied too. It remains, as `Replaces`, for real conversions. |
| Fields that know their release | Chosen. serde cannot pass them context, so the release lies in a thread-local during one call. |

The cost to a message is that thread-local, set and put back. It was not measured.

**What depended on the encoding.**

- *Tags.* A permit was verified by encoding it again, and receipts' tags are stored. Signing the bytes would have made every signed type
  carry them. Instead a value is encoded at the earliest release that can express it, which every build agrees on.
- *A doubt's digest* is a stored hash of a volume's record, and would have stopped matching at the upgrade. It uses the same bytes as tags.
  A record that was converted matches only if `to_old` gives back exactly what release 1 had. Otherwise a rebuild reports a missed change
  and does not restore it.
- *Catalog entries.* An entry's version is its intent's revision, so a save that an upgrade cuts off is repeated with other bytes, and
  `assemble` would have joined pieces of both. Raising the version would need every manager to notice old intents before it sends one.
  Instead a fragment names its encoding. That takes one of the two bytes that a fragment's header had to spare, so a full block of release 1
  still fits. A digest would not have fitted.
- *Routes* take several rows, and one that a cut left half written was overwritten in place. Its rows are now removed first.

**Unknown versions.** A catalog block of another version decoded to the same `None` as a lost one. `map rebuild` would also replace a map that
a newer release had written, and the refusal advised it. A cluster file from before release 1 has no version, and differs only in that its
id is not made from its key. New files therefore say `format = 1`, and the message for one without names both causes.

**The values.** They were encoded in the commit that pinned them, before any stored type changed. Encoding them again cannot show that two
fields of one type have changed places, which the digests did. So each file also lists the names of fields and variants in order.

**Freezing release 2.** A trial showed that its bytes would not have opened when unpacked: its drives take a copied file for a duplicate, and its map names the
managers' addresses. `drive adopt --newest` and `map confirm` would have had the later build rewrite those bytes before the start that is being tested. So servers
run on the pretended host too, and the addresses are kept. The five tests then take turns, in 132 s on a busy machine.
