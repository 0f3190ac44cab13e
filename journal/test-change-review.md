# Review of changed tests

**Problem.** A test that is changed after a failure must stay as strict. A model that wrote none of these changes read them, without running the tests.

| Change | As strict | Reason |
| --- | --- | --- |
| A `netstack` guest discards the RTT sample of a repeated SYN-ACK | Yes | The timeout becomes 1 s, where Linux would measure the new timestamp and start near 200 ms. The minimum, the backoff and the migration are untouched. This relies on the gateway's timestamps option. |
| `TestAlteredStreamIsReported` does not wait for open sessions | Yes | The assertions are unchanged, and fail if the altered byte is never sent. |
| `TestRestartedAgentsKeepPromises` mixes outages with other control faults | **No** | Only a third of the control faults are now outages. The ingress range was what was too small. It now has a second range and its original schedule. |
| The memory limit in `test/scenarios` went from 64 to 128 MiB | **No** | It stayed after the [cause](large-ring-pool.md) was fixed. All three `native` runs with that defect (67 to 117 MiB) would pass. Only `netstack` needs it, and only it has that limit now. |
| The loss and window tests use an MTU of 9000 | Not equivalent | Bytes, loss rate and stall limit are as specified, but there are a sixth as many segments and losses. No test there wraps the sequence numbers at an MTU of 1500. |
| The load generator paces its dials | For times, yes | Connect times and the 10 s for a result count from the scheduled time. The brokers see a smoother stampede than separate machines would send, and no run without pacing exists. |
| A published dial that times out is reset | Yes | The client had sent that FIN itself, so the guest's EOF was not false. The dial, its time and its failure are still recorded. |
| Host tests attach with epoch 1 | Yes | They wait for an announcement, which a new VM no longer gets. `TestAttachAnnouncesSparingly` covers epoch 0, and so does every simulated VM. |
| An EOF may precede its FIN by the clock error | Yes | The allowance is 0 on one machine and when no FIN was sent. Across machines it is the measured bound, without a cap. |
