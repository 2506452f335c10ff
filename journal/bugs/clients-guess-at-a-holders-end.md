# Clients guessed whether a holder had saved its writes, or had clients

Found by a separate model run that tested the design.

It was read, not run. Five functions compared `released` with a generation, in two ways, and both were wrong once a later holder had let go. `volume release` also took a failed look for success. A silent gateway showed `clients: 0`.

The managers now give `saved_generations` and `use`, and the client has one function for each. A release whose last look fails says that the outcome is unknown.
Until release 3 is active only the latest generation is known, so a clean detach that another follows at once is reported as doubtful.

The tests are `answers::a_later_holder_neither_hides_a_forced_detach_nor_a_clean_one` and `answers::a_silent_gateway_proves_no_volume_idle`.
