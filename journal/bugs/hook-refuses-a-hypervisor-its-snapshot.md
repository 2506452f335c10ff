# libvirt's hook refused a hypervisor its snapshot

Promise P2. A separate model run that tested clients found it. The domain was told that its volume had been deleted.

- **Cause.** The hook looked the snapshot's volume up, or asked for an export. A hypervisor's own credential can do neither.
- **Fix.** With that credential, a snapshot's socket that is there is enough. The gateway checks the id.
- **Test.** `the_hook_lets_a_hypervisor_use_a_snapshot_that_was_exported_to_it`.
- **Cost.** If that socket is left over, QEMU reports the failure, and not the hook.
