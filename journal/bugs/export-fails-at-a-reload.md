# An export failed when its gateway was reloaded

A separate model run that checked a record of requests found this. It ended with an I/O error.

- **Cause.** It never reconnected.
- **Fix.** A snapshot's export reconnects until `--timeout`. That was tried for a volume too, but the gateway admits no returning reader that must be alone, so that export still fails cleanly.
- **Test.** `an_export_outlasts_a_reload_of_its_gateway`.
- **Cost.** An export whose gateway is gone for good takes that long to fail.
