# A flattened clone was detached after `volume uri`

This was a known issue. A guest that started after the flattening found no socket.

- **Cause.** The client asked the managers nothing if the volume was already attached here, so they never learned that it was wanted.
- **Fix.** It asks while the volume is being flattened, if its credential may. A hypervisor's own cannot keep a volume attached.
- **Test.** `a_clone_that_is_asked_for_while_it_is_flattened_stays_attached`.
- **Cost.** One more request then.
