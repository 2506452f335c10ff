# A routine rotation hung a guest that uses NBD over TCP

Promise T6. A testing model of the operator's tools found it.

**How it showed.** The guide's three steps were followed, and the client's new files were in place. `revoke --superseded` succeeded, and the gateway ended the guest's connection. QEMU dialled again with the
certificate that it had loaded at its start, was refused, and waited out its `reconnect-delay`.

**The cause.** The command looked for old credentials only among the managers' connections. And an NBD client cannot renew its certificate on a live connection.

**The fix.** Without `--force`, the command now refuses while an old certificate can open a volume that has clients over TCP, or a visitor with any client. It names them, says to migrate or restart those clients, and prints
the command that then revokes those certificates by serial number. The map already notes which volumes have such clients, and the API now shows that as `has_remote_clients`.

Gateways could have reported their clients' certificates instead. That would be exact for those that are connected. But it changes the protocol, and misses an idle QEMU that has not reconnected since its gateway restarted. The map's note covers that one.

**The test** is `nbd::a_rotation_spares_the_certificate_that_a_running_guest_has_loaded`, and it catches the planted bug `rotation-forgets-nbd-clients`. The story `rotation` has a guest over TCP, and so now follows the command's advice.

**The cost.** Where there are clients over TCP, a rotation takes one more command, and it is the operator who must know that they have been started anew. A guest that must not stop has to be migrated, since QEMU cannot be given a new certificate.

**A testing model of the fix** found that the changed story could end without having revoked anything. It now ends only with a `revoke --superseded` that succeeds, as it did before.

## What is left

A client of a snapshot's export is not looked for, because the API does not say whether an export has clients over TCP. It loses its connection and must dial again with its new files, which a running QEMU cannot do.
`known_bug_a_rotation_overlooks_a_snapshots_client_over_tcp` shows it.
