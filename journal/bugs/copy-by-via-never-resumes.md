# A copy through `--via` could not be repeated

A separate model run that tested clients found this. After a kill, every repeat said "in use by another import".

- **Cause.** A client over TCP that left without a goodbye is still counted.
- **Fix.** An attachment shows its open TCP connections, and a try is judged by those. Taking its hold fences it in any case.
- **Test.** `an_import_from_another_machine_that_is_killed_can_be_repeated`.
- **Cost.** None.
