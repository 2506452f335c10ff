# Settings for S3 that ended in a CR gave an error that named none

A separate model run that tried input as people save it found this. The error was "failed to parse header value".

The variables went to the library as they were. They are now trimmed, at no cost. The test is `settings_for_s3_may_end_as_lines_do_on_windows`.
