# A survivor beyond a split answers reads

**This is open.** It was found by reading, and is shown at the managers by `known_bug_a_survivor_beyond_a_split_answers_reads_of_a_volume_that_was_taken_by_force`.

**The story.** Two etcds run at once, and the network is split between them. The smaller part has one copy of a group, a manager, and a volume's gateway. The larger part drops that copy, and an operator
attaches the volume there by force. The copy takes itself for a lone survivor, and its manager gives it leases. So the old guest goes on reading what the volume held at the split, which breaks
promises O1 and C4. It can write nothing to that group, and it gets `EIO` once the parts meet.

**Why it is not fixed.** Two promises conflict. The survivor hears one manager, an etcd with its own config, and nothing else. It hears just the same if there is no fork and all the rest is dark, and then L4 says
that it answers reads. The larger part hears all but one manager and one rack. It hears just the same if those have lost power, and then L2 and L6 say that it goes on as usual. Neither part can
tell its two cases apart, so one of the promises must give way.

**What we could trade it for.** A lease could need fresh testimony from half of the managers, and a takeover by force could need most of them and wait until any such testimony had run out. A survivor would then
stop answering reads when two managers are dark, and every takeover would take seconds longer. We kept the reads: dark racks are common, and this needs a live fork, a split and a takeover all at once.
