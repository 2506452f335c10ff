# `pull-test check` stopped at a garbled receipt

A separate model run that tested the store found it. With one byte that was not UTF-8 among the receipts, a drive that had lost about 15,000 flushed writes passed.

The first line that could not be read as text was taken for the end. The receipts are now split as bytes, and a read error fails the check. That costs nothing.
The test is `a_pull_test_spares_data_and_notices_a_lost_write`.

Another run then passed the same drive by dropping a digit from the last receipt. The highest of a run now counts.
