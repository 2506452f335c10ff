# A flattening took back an attachment that a hypervisor had been given

Found by reading. A detached clone is attached to be flattened, and detached afterwards unless someone has asked for it. A hypervisor's credential can ask for nothing,
so its `volume uri` or `qemu-args` gave out settings that died with the flattening if the guest had not yet connected.

Such a command is now refused, and says to have the volume attached, which it would have needed without the flattening too. To let that credential keep the attachment would have given it its first change in the API, and a way into the audit log.

**The cost.** A guest that used to win that race now needs the `volume attach`. Managers of release 2 do not show such an attachment, so the race stays until they are upgraded.
**The test** is `a_hypervisor_is_given_no_attachment_that_is_to_end_with_a_flattening`.
