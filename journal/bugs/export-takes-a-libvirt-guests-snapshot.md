# A copy ended the export that libvirt's hook had promised

Promise P2. A separate model run that tested clients found it.

- **Cause.** The hook found the socket and asked for nothing, so [the export was not marked as shared](export-ends-a-guests-snapshot.md).
- **Fix.** It asks once. A hypervisor's own credential cannot, and relies on an administrator's export.
- **Test.** `the_hook_shares_an_export_that_is_there_already`.
- **Cost.** Two more requests at such a guest's start.
