# What managers cost while nothing changes

## The problem

Under an ordinary write load, managers used eight or nine times the CPU that they had used at e33b3c0. They are not on the I/O path, but on a
machine that they shared with servers, freezing them halved the commit p99, from 2.66 ms to 1.38 ms.

## The cause

The load had nothing to do with it. To show the control plane in `status`, each manager asked every other manager and every etcd member
how it was, every 400 ms. Each question to a manager had a TLS connection of its own, so that a rotated credential would be shown at once. That
made fifteen handshakes a second among three managers. The CPU time of each thread (`/proc/PID/task/*/schedstat`) showed it plainly: nearly all the
growth was in the thread that asks and the one that answers.

| Three managers together, beside `holdfast bench --shape=database` | ms of CPU a second |
|---|--:|
| On a busy machine, at the same time: e33b3c0 | 14 |
| With a handshake for each question | 97 |
| With the connection kept until the keyring changes | 43 |
| On a quiet machine, alternating three times: e33b3c0 | 7.9, 9.8, 8.8 |
| With the connection kept, and a question only every 1.5 s unless a `status` is waiting | 18.0, 19.0, 15.4 |

So they still cost twice what they did, which is about 0.6% of a core each. We did not trace the rest. They now also ask etcd's members, and
take the servers' timings for finding limps. In those three runs the commit p99 was 2.05, 1.67 and 1.42 ms, against 0.93, 1.49 and 1.18 ms at e33b3c0. The
servers differ too, so that does not say how much of it is the managers'.

## Creating volumes

Since volumes are saved on the drives first, each costs etcd three writes in the place of one: its intent, its record, and the intent's
removal. etcd's counters also showed 18,000 transactions for 11,400 volumes, because each volume took effect in a transaction of its own as soon as
its groups had saved it. Those now wait for the transaction that is under way, and share the next.

On eight cores, `holdfast-lab fleet --racks 5 --servers-per-rack 4 --drives-per-server 6 --volumes 20000` created them in 13.6, 12.0 and
12.8 s, against 14.9, 16.4 and 14.1 s before. etcd's members and the managers are then all short of CPU. Winning back the rest would mean
not writing the intent, which is what keeps a guest from depending on a volume that the drives lack, so we left it.
