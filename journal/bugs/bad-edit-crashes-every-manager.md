# One bad edit would have crashed every manager

Found by a separate model run that tested the design.

It was read, and no input is known that does it. The checks of `mirror/transitions.rs` panicked, and all managers plan the same upkeep from the same map.

An edit that fails them, or that the active release cannot express, is now refused, logged and shown in `status` for an hour. Under test it still panics. Assertions within the decisions themselves still end the process.
Until an upgrade is finished, each record is encoded twice. Not measured. The test is `a_manager_refuses_a_bad_edit_and_says_so`.
