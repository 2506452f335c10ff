# `backup run` found nothing due with a hypervisor's credential

We found this by running it as an installed hypervisor would. That credential lists only the volumes that are attached there, so with none the command succeeded, and backed up nothing.

It is now refused, with the remedy. It could never have made a backup, so that costs nothing. The test is `a_run_with_a_hypervisors_credential_does_not_say_that_nothing_is_due`.
