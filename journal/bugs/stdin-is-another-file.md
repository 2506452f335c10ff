# `/dev/stdin` was another file to qemu-img

A separate model run that read the code against outside specifications found this. `--key-file /dev/stdin` encrypted with the empty passphrase, and an image of that name was imported as nothing.

- **Cause.** We checked a path, and gave it to a child whose standard input was `/dev/null`.
- **Fix.** A child is given our own descriptor, under `/proc`. A passphrase is read once, refused if blank, and passed as a copy in memory. `qemu-args` prints the resolved path.
- **Test.** `standard_input_is_the_same_file_to_qemu`.
- **Cost.** These commands need `/proc`.
