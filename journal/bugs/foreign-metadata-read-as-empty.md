# A drive whose metadata had another format was read as empty

There is no script, since it needed an older program.

**How it showed.** A release raised the format of the copies' metadata, and `holdfast formats` did not change. Its servers took older drives
without a word, and found no history on them.

**The cause.** A value that could not be decoded counted as absent.

**The fix.** A server looks at every value when it opens a drive, and fails the drive if one has another format. Hard states, lineages,
deltas and fences must decode too. `holdfast formats` lists the metadata's format and the catalog's.

**Test.** `metadata_that_cannot_be_decoded_keeps_its_drive_closed` catches the planted bug `foreign-metadata-read-as-empty`.

**What was left.** A changed layout that still decoded went unnoticed. [Golden bytes](format-changes-under-its-version.md) now catch that, for each
format.
