# A doubt outlasts a replaced drive, and the simulator blamed the doubt

About one fresh seed in 15,000 said that "a group doubts its last writes without cause". Seed 40000000056 at `86f7e3c9` showed a mistake in that check, and a stall in the managers. Both are fixed.

| Time | What happened |
|--:|---|
| 1.253 s | One copy's drive is wiped. The group's last writes are of config 2. |
| 1.265 s | The primary proposes a witness, which makes config 3. Before any epoch of it begins, a cut tears a write on both remaining copies. They doubt what follows their last write, and wait for the wiped drive, as L3 allows. |
| 1.375 s | A new drive starts in its slot. |
| 4.111 s | All servers restart. |
| 48 s | The group still waits, and the check fails. |

## The check

It demanded a torn write of every drive that the record awaits now. Both copies had one, and the witness had none. But no write of config 2 waited for that witness, so its journal shows nothing.

Each missing drive now needs a config that awaited it, and in which every awaited drive that answers was torn or harmed. That config may be no older than the last epoch that any running drive has begun.
This replaces the exception for successors. It is stricter in that the missing drive must have been awaited. Like the old check, it is looser than L3: it accepts a config in which no epoch began, and a tear in any group of a drive.

`a_witness_that_was_named_after_the_doubted_write_need_not_be_torn` fails with the old check. `a_doubt_has_no_cause_if_a_copy_that_the_write_waited_for_is_sound` shows that the new one can fail.
Seed 5030900029 of `succession` also fails with the old check and passes with the new. It was not traced. `simulate-fleet` has its own version, which still goes by the present record.

## The stall

The promises say that replacing the missing drive ends the wait. Managers believe that a slot has changed only after 4 s, in which a twin server would show itself. And `has_new_drive_in_its_slot` takes a drive for new only
until its second start. So if the server restarts before the managers have acted, the replacement never ends the wait. Nothing is lost, and the drain that `status` advises ends it.

`so_does_a_new_drive_that_restarts_at_once` showed this, as an expected failure. Without the condition on starts, the wait ends both there and in the seed. That is no fix, since the condition tells a formatted drive from a neighbour that took a late one's name.

A drive's record now lists the drives that were recorded in its slot when it first enrolled, with their counts of starts. It has replaced those for as long as they do not start again.
A flag for a drive that has never changed its slot would not do: a late drive may have had that name for one boot. The field is release 3's, so until `upgrade finish`, and after a rebuild of the map, the drain is still needed.
