# An unfinished volume could be renamed, and protection had gaps

A separate model run that reviewed the design found this by reading. `volume rename _importing.db db` succeeded. A `volume protect` just before an overwrite's hold did not stop it. A killed `create --protect --key-file` could leave its volume unprotected.

- **Cause.** The command line kept these rules, in separate requests.
- **Fix.** [The managers now record the state](../unfinished-volumes.md), which also gives the cost. They check protection in the swap that attaches a filler.
- **Test.** `a_new_one_gets_its_name_and_protection_in_one_step_and_then_no_filler`.
