# Forced deletes and rollbacks failed early in an upgrade

Found by a separate model run that tested the first fixes for late requests.

[Making them one step](refused-rollback-deposes-the-guest.md) caused it. The new command line sent `force` to managers of release 2, which refused the field. A failed restore then left its volume behind too.
The client now sees from the volume that its manager is of release 2, and detaches first, as before. Only a real build of that release shows this, so the repository has no test of it.
