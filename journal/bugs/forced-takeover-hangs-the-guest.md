# After a forced takeover the old guest hung

Reproduction: `forced-takeover-hangs-the-guest`.

**How it showed.** The documents promise `EIO`. With the settings that we print, the guest's read waited for a day.

**The cause.** The gateway closed the guest's connections and removed the sockets, which is just what a restart looks like to QEMU.

**The fix.** The sockets go, but the connections stay, and every request on them fails.

**What was left.** A guest that had no connection at that moment, because its gateway was down or had restarted since, still found no socket and waited.
That was [mended later](deposed-guest-finds-no-socket.md).

**Tests.** `in_use::a_guest_gets_errors_at_once_when_its_disk_is_taken_by_force` catches `ended-clients-hung-up-on`.

**The cost.** Those connections are kept until their clients hang up.

**The original script.** It said kept in 2 runs of 2.
