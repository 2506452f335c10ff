# A drained drive was never a witness

A separate model run that stressed the whole cluster found it, in 3 runs of 3. Groups went on with two drives beside a sound, empty fourth, and needed `trust-survivor` after a staggered cut.

**The cause.** Managers offered only drives in service, and a group with no standby never asked for an offer.

**The fix** is part of [the rule for witnesses](witness-on-a-copys-server.md). A drained drive that runs is offered if no other server has one, and is not excused while that lasts.

**The cost.** A drain that had ended has something left again until the third copy is back, and `remove` waits for that. A group whose copy goes into maintenance still gets no drained witness, and `status` warns that it has none.

**The test** is `a_drained_drive_is_the_witness_if_no_other_server_can_be`.
