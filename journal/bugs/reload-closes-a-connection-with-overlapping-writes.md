# A reload closed a connection that had overlapping writes

Found by a separate model run that checked the promises from outside.

**How it showed.** Over plain TCP, 8 of 10 reloads closed a connection with overlapping requests under way. None did without overlaps, or on a Unix socket. No data was wrong, but the kernel's client cannot connect again, and loses its disk.

**The cause.** Over TCP, a request waits until the answer to an overlapping one has been delivered. A lane counts as drained without such requests, so it stopped, and their connection could not be handed over.

**The fix.** A stopping lane also waits while an NBD client has a request unanswered, within the same two seconds. None of 25 reloads then closed a connection, 15 of them with overlaps.

**The test** is the independent story `reloads-keep-a-plain-tcp-connection`.
