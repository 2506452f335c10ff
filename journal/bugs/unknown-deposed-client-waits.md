# A deposed client that had left no note waited

Promise O2. These were the two known issues `a_deposed_client`, and what remained of [the fix for guests with notes](deposed-guest-finds-no-socket.md).

**How it showed.** A volume was taken by force while its gateway was down. A QEMU that used it over TCP, or whose host had lost its shared memory meanwhile, then waited out its whole
`reconnect-delay`, which is a day with the settings that we print.

**The cause.** The gateway gave errors only to clients that it had a note of. It refused the others, and to QEMU that looks like a restart.

**The fix.** It lets in, to get errors, every client that *may* have had the volume.

- Over TCP that is whoever gives a full name, or has a certificate for a volume that is not here, or gives a bare name that [has had a meaning](bare-name-enters-the-next-volume.md).
  The answer is the same whether or not such a volume exists elsewhere. A lane keeps at most 256 of these connections, with the buffers of one volume.
- After a loss of shared memory, the sockets that the gateway found at its start stay, for the processes that are older than the loss.

A socket that two departed volumes of one name have shared now also serves the guests of both.

**What it cannot do.** If the sockets' directory is lost too, nothing knows the path at which such a guest knocks. Likewise a plain client's bare name, once the shared memory has gone.

**Tests.** The two known bugs' tests pass as they were, as `identity::a_deposed_client_...`. `in_use::unknown_guests_get_errors_...` uses three real QEMUs, and catches
`deposed-tcp-client-refused` and `unknown-guest-finds-no-socket`.

**The cost.** After a loss of shared memory, the sockets of departed volumes stay until the host reboots. A client that mistypes a name may get errors in place of a refusal.

**Review.** A reviewing model read the fix and the changed tests, and found no fault. The independent check's stories for it, which another model run wrote, failed before and pass now.
