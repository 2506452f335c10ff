# A reader over TCP gave a running local writer errors

Promise G8. A separate model run that tested clients found it.

- **Cause.** Local tools [only read beside a TCP client](displaced-tcp-client-writes-again.md), and only QEMU's tools kept a new one out.
- **Fix.** Any connected local client does. A TCP client's redial still gets in.
- **Test.** `a_new_tcp_client_stops_no_local_writer`.
- **Cost.** A local reader keeps a new TCP client out too.
