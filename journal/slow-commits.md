# Saying why a commit was slow

[`volume slow`](../docs/guides/a-slow-volume.md) must cost the commit path nothing that can be measured.

| Option | |
|---|---|
| Stamp each request at every stage | Not built. A flush waits for other requests' writes, and for groups that it sends nothing, so its own stamps say little. |
| Ask the gateway when the command runs | Not built. Managers have no way to ask a gateway a question, and one that has died could not answer. |
| **Remember what last held each volume up, and divide a wait only if it is the second's longest** | Chosen. |

A quick commit pays a few comparisons, and one byte in each report of progress. A drive that takes over 250 µs adds its id, and one lookup at the gateway. We did not time that.
A gateway reports a commit only if it is among its volume's ten slowest, so a steady fleet sends next to nothing.

The first version charged a failover with all of a wait until the stream had opened. In its first use, commits that had waited 1.5 s for their share were put down
to a restart that had ended meanwhile. It now keeps the spans in which some group did not serve.
