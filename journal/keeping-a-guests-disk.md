# Keeping a running guest's disk

A running guest could lose its disk in four ways although nobody had forced anything. Three were reproduced with real processes, and
the simulator found the fourth. In each case we built only the option that we chose; the others fell to counter-examples.

## An idle guest did not count

`snapshot rollback` and `volume delete` asked a manager for the number of clients, and `volume detach` asked nothing. After a gateway's
restart an idle QEMU does not reconnect, so the number was zero. After the rollback the guest reconnected, and read old data with no error.

A better number would not have been enough. A manager's copy of it is up to a second old, the HTTP API would still have checked nothing,
and a detach that was asked for while the gateway was down would have gone through when it came back. So **the gateway decides**. It
refuses a detach with the same move that refuses a handover, and once it has agreed it admits no new client. Since a detach can now be
refused and asked for again, the gateway's consent names the serial of the request that it answers.

The gateway already noted its guests in shared memory, for migrations. Only QEMU and its tools are expected back, because counting every
process that was connected at a restart would let a long-lived script, which will never reconnect, block a delete. TCP clients outlive that
memory, so their presence is one flag in the map, written when the first arrives and when the last leaves.

The same notes give a second defence. A QEMU whose note is from an attachment that has ended, and that never hung up, gets errors. The
note holds a hash of the volume's name, so this also catches a volume that was deleted and made anew while the gateway was down.

## `-incoming` is for ever

A QEMU that had once been migrated kept `-incoming` in its command line, so any disk that was plugged into it later looked like an
arriving one, and was taken from its rightful guest. We considered the age of the process, but a destination may wait for hours and a disk
may be plugged in after seconds. We chose to require that the command line also names the volume's socket. The price is that a destination
which gets its disks through its monitor is refused while its source is still there. libvirt does not do that.

## A cloned hypervisor

A second gateway with the same name and credential was given a higher start, and fenced the first out of every volume. A stable identity
for the machine would settle it, but a clone has the same machine id, and only root can read the firmware's. What differs is the boot. So a
gateway from another boot is admitted only if the old one stays silent for three seconds, which a real reboot hides.

A manager could skip the wait when it has not heard from the old gateway for a long time. We did not do that, because one manager that
is cut off from the old gateway would then admit the twin before the others could turn it away.

## A handover to the dead

In seed 211102570 of `migrations`, a visitor asked for a volume and its host lost power. A guest booted at the owner and had only read when
the request arrived, so the owner yielded. The visitor's host came back as the owner. It could not tell whether it had written before the
cut, so it refused to give the volume back, and the healthy guest got errors.

The owner could have challenged a request whenever it had admitted a guest since the visitor was invited. But an owner that lags behind the
map does not know that there is a visitor. So the visitor now completes the handover itself, and only while the guest that asked is still
waiting. That costs one more change in etcd in each migration's pause. It also means that when a destination's host dies after asking,
the source can usually carry on by itself.
