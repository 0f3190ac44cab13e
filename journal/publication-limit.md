# A publication that nobody serves

Of 1,200 successful calls of `service publish`, 1,024 were served. Each gateway reserves 1,024 descriptors for listeners, and the control plane did not know that. Only a warning in the gateways' logs showed it.

| Option | Verdict |
| --- | --- |
| A higher default | Moves the fault. All 12,768 ports would take two thirds of 20,000 descriptors from sessions. |
| Listeners take descriptors from sessions on demand | A full gateway could then serve no new service, and capacity would depend on the tenants' publications |
| A limit in the control nodes' settings | A second setting that must agree with the first |
| Only wait for a gateway's report, and undo the publication otherwise | Each refusal takes a timeout, and puts a port in quarantine for a week |
| **The limit in the gateway's registration, and then the wait** | Chosen |

The registration is a stored record, so the check is in the publication's transaction, and holds for concurrent requests at different control nodes. The lowest limit counts, because every gateway must be able to replace another.

The limit is not the only cause: another program may have the port, or no gateway a public address. So the call then waits until one ready gateway reports the port. One call took 37 ms on loopback. Waiting for all gateways would let one with a dead public link fail every publication; `status` names that gateway instead.

After a timeout, the publication stays stored and the error says so. Undoing it would also undo a narrower `--allow`, and the gateway may only be late.

The default limit now [follows the descriptor limit](shared-listener.md).
