# A format changed, and its version did not

Found by reading. [Refusing a drive whose metadata cannot be decoded](foreign-metadata-read-as-empty.md) ended its worst effect. This ends its cause.

**How it showed.** A stored value had gained a field under the same version, so a newer build read an older drive's copies as empty.

**The cause.** Raising a version was only a written rule, and nothing checked it.

**The fix.** `testing/golden/formats.txt` has each of the six formats' versions, with a digest of its golden bytes. For the wire, the map, the catalog and
the copies' metadata, those are 20,000 generated values of each type, as bytes and as text. For retained writes they are one of each record. For the drive they are
what the store finds in an image that is kept in the repository. The tests are called `golden_bytes`. Swapping two fields of one type in a copy's hard state made its test fail.

**The cost.** Renaming a field also changes a digest. The image takes 115 KB.

**What it does not cover.** Whoever replaces a digest can still leave its version alone; a reviewing model sees that in the same line. The frames' headers, the handshake,
the owner's mark, a scrub's bookmark, the span of a copy's damage and the gateway's notes have no golden bytes. Nor have the names of etcd's keys,
or a change of meaning that keeps the bytes. The drive's test checks only reading, and writes a new image if the old one is missing. The digest of retained writes
assumes a 64-bit, little-endian machine.
