# A verdict on each limit of security

The journal and the manual admitted these. Each was held against [the promises](../docs/promises.md) and their qualifications. A script is in `testing/known-bugs/tenants/`, and was seen to show its bug, and not to with `CONTROL=1`.

| Limit | Verdict |
|---|---|
| A revoked server's file keeps the permit key | Open: `revoked-server-keeps-the-permit-key`. Servers would have to accept two keys while every permit and receipt is signed anew. That was not attempted. |
| A revoked manager can write to etcd | Open: `revoked-manager-keeps-etcd`. All share one certificate, which etcd judges by itself. A fix needs one for each machine, and a list of revocations that etcd reads. |
| Whoever may open a gateway's sockets can use all its volumes | That group is the local credential. Against T4, it is open for a QEMU that has been broken into and is not confined. No test. |
| One user for all services | [Fixed](bugs/gateway-reads-its-neighbours-keys.md), but for signals. |
| A process that is cut off accepts a revoked credential | Open: `lone-manager-misses-a-revocation`. Only refusing everybody would end it, and then nobody could rebuild a map. |
| A permit outlasts its grant | Open, for what that host was once granted. No test: it needs a client of the wire. |
| A lying gateway moves a primary | Open. [The options](a-hypervisors-lies.md) stand. No test. |
| A hostile gateway ignores limits and shares | Q26 excludes limits. Shares and the stand-in primary are open. No test. |
| Many hostile gateways fill the managers' pool; floods | T3 speaks of one hypervisor. Floods are open. No test. |
| A deleted volume's deposed guest | Open: `a_deleted_volumes_guest`. |
| Plain names are shared | T9 excepts it: `two_projects_cannot_have`. |
| A clone keeps its passphrase | T11 promises just that. |
| A store withholds the newest backup | No backup is altered, so T10 holds. Only a record outside the store could show it. |
| Imports read NBD without TLS | Open: `import-cannot-use-tls`. |
| Metrics show traffic by id | T1 covers the wire, the API and NBD, and not [metrics](metrics-for-strangers.md). |
| The audit log can be altered, and can lack entries | Q26 excludes the gaps. Only a manager's machine, which is trusted, can alter it. |
| A long stop, or a first start, misjudges expiry | Open. [No process can tell](bugs/clock-ahead-stops-the-cluster.md) that from a wrong clock. No test. |

## Leads from a separate model run that tested tenants

| Lead | Verdict |
|---|---|
| A change that waits to be saved shows a rival that a name exists | Repeated, and open: `waiting-change-shows-a-rivals-name`. Refusing before the wait would also tell an owner that its volume is gone before that is saved. |
| Exports have no rate limits | Repeated, and open: `export-has-no-rate-limit`. It read 13,000 times a second under a limit of 50. |
| A hypervisor learns which projects exist | [Fixed](bugs/hypervisor-learns-of-projects.md). |
| It learns the names of a clone's parents | It is granted their data too. |
| A restore that fails keeps its attachment | [Fixed](bugs/timed-out-attach-keeps-the-volume.md). |
| Cinder believes revoked managers, adopts an unfinished import, or leaves a group's snapshots; exports use up a gateway's grants | Each had been fixed. |

Release 4 has [later verdicts](verdicts-on-the-known-losses.md) on some of what is left here.
