# A large discard passed over an object of markers

[A review](../background-gates.md) found it by reading.

**How it showed.** An object held only markers of version zero. The look-ahead did not list it, so a discard left it, and reads there went on failing.

**The cause.** The store listed objects with a block newer than a version, and every caller that wanted them all passed zero. Merges, scrubs and syncs missed such an object too.

**The fix.** A listing from zero has every object. It costs nothing. **The test** is `a_look_ahead_finds_an_object_that_has_only_markers_of_no_version`. No real process was brought to that state.
