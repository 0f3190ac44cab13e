# What an operator and a user are told

The commands and metrics existed before anyone had followed a night's investigation with them. Doing that on a real cluster showed these gaps.

| Observation | Change |
| --- | --- |
| With one of three control nodes killed, `ovgate status` printed "has quorum" and no problem, because every request fails over | It asks each advertised broker separately, for at most 3 s |
| `doctor` told a silent host from a missing gateway by searching the broker's message for `host_not_heard`. The gateway's own two messages for a silent host did not match. | `Failure.cause`. A new error code was rejected: scripts and the client's retry rule depend on the codes. |
| The retransmission count toward the client was never filled in | `TCP_INFO` of the client's socket, read only for listings, so a close costs no system call. No test causes such a retransmission. |
| A close record had no ingress endpoint, so a line in a guest's log did not lead to a user | The session keeps its port after the guest's connection has closed |
| An idle gateway had counted 9 `handshake_failed` within a few seconds: the brokers' probes | Those are `no_data` |
| Only control nodes exported their certificate's expiry | All daemons do |

## Alerts that survive a patch wave

The first coverage metric counted hosts that no gateway hears. Some host reboots at any time during a wave, so its alert would have fired for days. The metric now counts VMs, since an evacuated host has none. For the same reason the alert on stalled sessions is a ratio, and orderly gateway exits do not count as lost. The thresholds are reasoned, not tuned on a production fleet.

Comparing the names in the dashboard with `/metrics` would miss a wrong label. The test runs each query in a real Prometheus and requires a series. No Grafana was available, so the file has never been rendered.

## Files

Saved forms of four files (25 of the client's, 32 of a workload, 26 each of a control node's and a host's) gave no silent misreading. The faults were in the messages: a no-break space after a key was reported as "mapping values are not allowed" on the next line, a Markdown code fence and any syntax error on line 1 had no line, and `"1"` was refused as `value is "1", expected a 64-bit integer`. Each now names its cause. Repairing such a file silently was rejected, because a no-break space can be part of a value.

A daemon validates after flags and file are merged, where positions are gone. Errors now carry the setting's name, and the loader adds the line unless a flag overrode the file.

## `connect` after the guest has closed

A guest's `close` and its `shutdown` send the same FIN. In the first case `connect` should exit although stdin is open; in the second, the user may answer seconds later. `connect` closes stdout at once, and exits after 5 s of idle stdin.

A probe could tell the two apart on Linux: one byte with an invalid acknowledgment number should draw a RST from a closed socket and be discarded by an open one. This was only reasoned about, and rejected: a stack that accepted the byte would have a corrupted stream.
