# Each forced detach could add 256 MiB to a gateway

**How it showed.** By reading, and then with real processes: four volumes were detached by force under clients that read no replies, and the gateway kept all 896 MiB of those replies. Promise L12 says that memory stays bounded.

**The cause.** [An attachment's clients share an allowance](taken-over-qemu-stalls-its-lane.md), and keep it when the attachment ends. Nothing bounded the number of ended attachments.

**The fix.** Once a lane's ended clients hold over 512 MiB together, the one that holds most is closed, until they do not. We did not make them share the next attachment's allowance, because a forced detach must free the next guest from them.

**Tests.** `deaf_clients_of_past_attachments_do_not_add_up` catches the planted bug `ended-clients-keep-their-replies`.

**The cost.** Such a client sees its connection close, where it would have got errors. Each turn of a lane adds up what its ended clients hold, and there are usually none. No format changed.

**The review** found nothing. Its story `deaf-clients-lose-their-disks` also deletes volumes, and leaves writes half sent. The gateway used 1,328 MiB before the fix, and stayed under 1 GiB in 3 runs of 3 after it. The bound is for each lane.
