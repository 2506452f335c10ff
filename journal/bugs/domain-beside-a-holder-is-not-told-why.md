# A domain beside a named holder got errors, and no reason

Promise O10. A separate model run that tested clients found it.

- **Cause.** A named attachment took [a lasting id](restored-guest-takes-a-namesake.md) for that of an attachment which had ended.
- **Fix.** It refuses that id as it does a bare name. A local process that has lost the disk still gets errors.
- **Test.** `a_lasting_id_is_refused_with_a_reason_beside_a_named_holder`.
- **Cost.** None.
