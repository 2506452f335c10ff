# Jobs in the managers

`remove`, `volume flatten`, and the delete, rename or rollback of an attached volume each took several requests, with waits between them. Every integration
had to repeat those steps, and a command that was killed left a server drained but not retired, or a volume detached for no reason.
[The manual](../docs/operating/jobs.md) says what happens now.

## Choices

None of the losers was built.

| Option | Why not |
|---|---|
| A record for each job, with its state and outcome | It could disagree with the volume or the drain that it describes. It would need saving on the drives, expiry, and a case in `map rebuild`. |
| The main step in the same swap as the gateway's yield | A hostile gateway's move would then run the delete's code, and a refusal would have nowhere to go. |
| Steps as upkeep, like the purging of the trash | Upkeep waits neither for fresh reports nor for the other managers. A removal needs both, so a manager makes an ordinary call to itself. |
| A removal that gives up blocks by itself | The operator's word could be hours old, and about other blocks. |

So a job's id names its aim, and its state is read from the map. Only two things had to be stored: which drains end in a removal, and a volume's errand.
The price is that there is no history, and that a job which has been cancelled does not say why. The manager's log does, if a step was refused.

## What could have lost data

These were found by reading, before the code ran. Each has a planted bug.

- An errand that only *looked* lapsed would stand again. A gateway refuses the detach, and weeks later somebody detaches the volume, which is then deleted. An
  undelete would have done the same. Now the edit that makes an errand lapse also strikes it out.
- A rebuilt map may lack the cancellation. So no errand outlasts a rebuild.

The simulator makes none of these requests. schemathesis found that a job for a volume that has never been got a 503, as a delete does. It now gets a 409.

## Names in each project

A tenant can still learn that a plain name is taken. Names of the form `PROJECT--NAME` are now kept for their project. The whole remedy is to give a volume two names,
one for its project and one for sockets, backups and administrators, and to translate in `decide/confinement.rs`. It was not built: the gateway's notes of guests,
libvirt's hook and the list of deposed guests all go by the one name.

## Attacked by a separate model run

A pending delete or rollback followed its volume into another project, where its caller has no say. A move now cancels it.

It raced 201 deletes, rollbacks and renames with a guest, killing half of the commands and restarting a manager every few seconds.
The guest got in first 132 times, and lost nothing. Removals, flattening, cancels and reused names were only read.
