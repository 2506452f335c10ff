# An evacuation missed an attach that waited to be saved

Found by a separate model run that tested a record of requests under faults.

An attach waited for dark servers, and its host died. `gateway evacuate` freed nothing, and the dead host got the volume when the servers returned. It had looked only at records that had taken effect.
It now amends such an intent, as a forced detach does, and `gateway remove` refuses while there is one. Each look decodes every waiting intent. Not measured.

The test is `answers::an_evacuation_also_ends_an_attach_that_waits_for_the_drives`.
