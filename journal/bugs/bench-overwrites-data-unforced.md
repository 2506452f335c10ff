# `bench` overwrote a volume's data without `--force`

**Who found it.** A separate model run that tested the clients.

**How it showed.** A volume had 15 MiB of flushed data, from 1 MiB on. `holdfast bench` overwrote it all, and succeeded.

**The cause.** It inspected the first 128 KiB of a span of up to 1 GiB, on the guess that whatever uses a disk leaves a mark there.

**The fix.** It inspects the whole span, and skips only what block status reports as zeros. `verify` already read its whole span.

**The test.** `somebody_elses_data_is_left_alone` now also puts its byte at 1 MiB and at the span's end. The planted bug is `bench-inspects-only-the-start`.

**The cost.** A run on a volume that an earlier run has filled first reads it once. That was not measured, and is outside the timed part.
