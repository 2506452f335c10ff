# A program that redialled late entered the next volume of its name

Promises O2 and G13. One fix ends four bugs, because all four came from knowing a disk only by its name.

**How they showed.**

1. A program that is not QEMU was connected when its gateway died. Its volume was deleted without force, and another tenant's took the name. The program
   then redialled, and read and wrote that volume.
2. The opposite: such a program had finished while the gateway was down, and was refused when it came back for a new job. We ran a model-based tester of
   snapshots, which is one long-lived process, four times. Three runs ended in `EIO` within 100 s: twice from a new snapshot with a deleted one's name, and once
   from a new volume.
3. A TCP client reconnected after a forced rollback, and went on with the changed disk.
4. A gateway in a container took a tool's hang-up for that of an idle guest, which could then go on after a rollback.

**The cause.** In 1 and 2 the gateway sees exactly the same: a process whose connection died, asking for a name. Any rule that goes by the process gets
one of them wrong, and [the earlier fix](old-client-enters-new-volume.md) chose by whether force was used, and so got some of each wrong. In 3 there is
no process to go by.

**The fix.** The client now says which disk it means. Every URI has a [full name](../../docs/design/gateway.md#full-names), which belongs to one attachment.
A redial repeats the old one, and a new job has the new one. So the gateway no longer has to guess, and never forgets a client that it has not seen go: its
note is marked `may_return`, and bars it from any other disk unless it gives that disk's full name. Over TCP the full name is all there is, so the bare name
stops working with the first attachment. A local NBD client is now introduced to its lane after its handshake, and not before.

**What we decided against.**

| Option | Why not |
|---|---|
| Let every such program hold up a detach, as QEMU does | A script that will never reconnect would block a delete. |
| A socket for each attachment | A libvirt domain names its socket for good, and the longest path is already at Linux's limit. For the same reason `libvirt-xml` prints the bare name. |
| Refuse a local client's old full name of the same volume | The notes already judge it, and a saved command line would stop working after each detach. |
| Refuse the bare name over TCP only after a TCP client was forced out | The map learns of such clients late, and a timeout looks like a hang-up. |
| Never accept a bare name over TCP | It would break every existing client. That leaves the bug below. |

**What was left.** With `--nbd-plain` or an administrator's credential, a TCP client that gave a bare name could reconnect into the first attachment of the next volume
of that name. That was [mended later](bare-name-enters-the-next-volume.md). And a program that fetches a new URI for each redial is taken at its word.

**The testing model's runs, and an old `EIO`.** With the fix, 17 runs of 18 agreed in every byte, the three failing seeds among them. Each took 100 s, with every kind of fault.
In the other (seed 29658), the testing model wrote without a flush and at once rolled back by force. Its writes were discarded, so its process was barred, as O2 demands, and its next
request failed.

That probably explains a block-status request that once got `EIO`, in 1 of 52 earlier runs whose logs were not kept. The same bar existed then, and the testing model begins to read a
large disk with such a request. It is an inference: no block-status request failed in these 22 runs, and that run's seed, 29651, passes.
In 21 later runs on busy cores, 11 of them with that seed, every byte agreed and no request failed.

**Tests.** In `identity`, `a_program_that_a_detach_did_not_wait_for_gets_a_later_disk_only_by_its_full_name` catches `absent-program-forgotten` and
`next-job-is-barred`. `a_tcp_client_that_reconnects_after_a_rollback_gets_errors` catches `tcp-client-survives-a-rollback`, and
`one_unseen_process_does_not_hang_up_for_another` catches `unseen-hang-up-believed`. Two tests in `gateway` use real processes:
`a_program_whose_gateway_died_gets_new_disks_by_their_new_addresses_alone` and `over_tcp_a_client_from_before_a_rollback_gets_errors_and_disturbs_nobody`.

**The cost.** URIs look different, and the notes in shared memory have a new form. A TCP client must be given the new full name after each attach but the first.
A URI of a deleted volume no longer opens its successor. If a gateway in a container has restarted under a guest, that volume's next attachment there needs its full
name, so with libvirt or vhost-user an operator must remove the file that the log names.

**Review.** A reviewing model read the fix, and found two things. The bare name of a snapshot has the same hole over TCP as that of a volume, so the README names both. And
clients that get only errors still count against the volume's connections and buffers. We left that, since whoever can connect could use the volume outright from
a new process, and a rightful TCP client closes all the others.
