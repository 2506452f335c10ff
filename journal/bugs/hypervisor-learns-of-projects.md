# A hypervisor could learn which projects exist

Promise T2. A separate model run that tested tenants found it by reading, and a script repeated it.

A listing of one project's volumes was filtered for a hypervisor, but the refusal of an unknown project was not. It now gets an empty list for both. That costs nothing.

**The test** is `the_api_refuses_and_logs_strangers_wrong_roles_and_dead_credentials`.
