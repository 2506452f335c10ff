# A second review of endorsements, embargoes and noted deletes

A model run that had neither written nor reviewed them read the changes to the manager, to the records of groups and to the primary's side of a failover, and then the gateway's latest changes to migration.

**What broke.** With an even number of managers, [two pairs of copies could each go on](bugs/survivor-waits-for-every-manager.md) in the halves of a split cluster. A scripted test showed it, and it is fixed.

**What held,** by reading alone.
- A manager has acted on a drop before it sends it, and one that restarts is not counted until the rivals have been heard again.
- A drop that is not endorsed stays so through later changes, until it is endorsed or announced. A copy of the other history cannot vouch for it, because it takes no route that contradicts its own.
- A rack that takes a manager and a member of etcd with it delays no endorsement, since the other managers watch every member. A request for one goes to each manager in turn, so a stale one cannot starve it.
- A group that has served since its last drop needs no manager in order to peer again, also after a power cut.
- An accepted loss waits for no testimony, so only a lack of drives can hold it back.
- An embargo lies below the horizon of any rebuild that has read it, and of one that overtakes its own. A gateway cannot raise it, since its versions are signed.
- A copy that is left alone, and that an embargo turns into one that is let go, gets its route again no later than any release.
- A manager that has just started sends no purge that is in doubt, and no gap that is too wide. Whoever saves the delete has it noted, so the purge is not held up for ever.
- A destination that waits to be announced always makes the move that announces it. One that has been announced is not held again when it reconnects.

**What was not tried.** Nothing here was played on real processes. The model of splits then had three drives and three managers.
It has since been checked with four copies, and with two and four managers. It still has one change on each side, and so no promoted witness.
