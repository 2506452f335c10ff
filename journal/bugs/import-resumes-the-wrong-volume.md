# A streamed import resumed the wrong volumes

A separate model run that tested tenants found half of this, and the rest was a known issue. With a project's credential it never resumed. It could also take over a stopped restore's volume, with that one's serial number.

- **Cause.** It took no `--project` to mean `default`, and no `--serial` to mean any.
- **Fix.** Both are compared with what a new volume would get.
- **Test.** `an_import_resumes_its_own_volume_and_no_other`.
- **Cost.** None.
