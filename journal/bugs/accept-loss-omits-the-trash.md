# `accept-loss` did not name what was in the trash

A separate model run that tested the core found it, in 3 runs of 3. The command named no volume, and the one that was then brought back from the trash read only as errors.

It listed what requests can name, which leaves out the trash. Its answer now has a third list, `trash`, which it prints. `status` names such a volume as damaged once it is brought back.
That costs nothing. The test is `a_loss_names_what_is_in_the_trash`.
