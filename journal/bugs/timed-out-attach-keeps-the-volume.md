# An attach succeeded after Nova had given up, and kept the volume

Promise L1. Found by a separate model run that tested clients and connectors, in what [an earlier fix](failed-attach-keeps-the-volume.md) left.

**How it showed.** During an outage the driver's steps together outlasted Cinder's RPC. Nova deleted its record, which had no connector, so the driver was not told. The attach then succeeded. The volume was `available`, and nobody could attach it.

**The cause.** The driver took its own success for proof that somebody got the address.

**The fix.** It gives the address only to a caller that still waits: the RPC's time is not up, and the record that was waiting still exists. Otherwise it undoes the attach.
Keeping the note until a record has the address was not chosen, since `reset-state` deletes a stopped guest's record, and a backup has none.

The note now holds that deadline, so any process can tell a failed attach from one that is running. Each report of capacity undoes those that have landed since.
That frees a guest whose failed migration's attach landed late, and barred its hard reboot.

**Three more,** from the same run's leads and an earlier one's. Each was repeated in its test.

- An evacuation forced the dead holder out first, so a failed migration's successor inherited the volume. It now ends the instance's other attachments, the successor first.
- `os-force_detach` returned while a deposed guest's writes could still land. It now waits until the volume is not `fencing`. Its test plays that answer.
- When a gateway restarted under a restore, closing the file raised the error again, and Cinder never ended the attachment. A loss is now raised once, and `ignore_errors` is obeyed.

**A review** by the same run broke it twice. An attach that first had to end its own releasing attachment wrote no note, so the note now comes after that step.
And an expired call undid the attachment that it shared with Nova's repeat. Attaches of one volume now hold one of Cinder's locks, which active-active hosts must share, as Cinder requires anyway.

**The tests.** Those in `test_attachments.py`, from `test_an_attach_whose_caller_has_given_up_is_undone` on.

**The cost.** Two more reads of Cinder's database for each attach, and one query a minute. For a week after a failed attach, its volume is looked at each minute. None was measured.

**What is left,** by reading. An RPC that waited in a queue can time out before the driver's deadline. If Nova then deletes its record in the milliseconds before Cinder stores the connector, the attachment stays until `holdfast volume release`.
A detach that Cinder saw fail can land later. The guest then has no disk, and Cinder calls the volume `in-use` until the detach is repeated.
