# An export copied a volume that a guest was writing

Promise S9. A testing model of the operator's tools and a testing model of the clients each found it, the second as `export-of-a-live-volume`.

**How it showed.** `volume export` was run while the volume's gateway restarted, or all the managers did. It succeeded, although a guest had been writing throughout, and its file held a state that the disk never had. That happened in 7 runs of 7.

**The cause.** A volume shows no clients while its gateway has not reported, and the command took that for an answer. So did the libvirt hook.

**The fix.** `Client::count_clients` waits until the owner and every invited visitor have reported, and fails if one does not. Both use it.

**The cost.** If an invited host has died, an export of the volume needs `volume dismiss` first, or must wait until the invitation lapses. So does a guest's start under libvirt on a host that has no sockets for it.

**What is as before.** An export cannot keep a guest from connecting after the copy has begun, as [the guide](../../docs/operating/importing.md#exporting) has always said. A snapshot is the safe thing to export.

**The test** is `overtaken_commands::an_export_waits…`, and it catches the planted bug `silence-counts-as-no-clients`. Both testing models' scripts were then kept, with either fault.

**A testing model of the fix** found a hole. A pending detach hides that the gateway has not reported, so an export went ahead in 6 runs of 6 (`export-while-detaching`). That state now counts as silence too, and the test covers it.
