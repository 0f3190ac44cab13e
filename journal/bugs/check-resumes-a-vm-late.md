# The check of restarted agents resumed VMs seconds late, and counted that as stalls

**Found by** a CI run, in which `TestRestartedAgentsKeepPromises` had two stalls above 2 s. Its details were lost, so we traced the longest stalls of repeats on five busy cores. That these had the same cause is an inference: one of them also affected exactly two sessions, all those of one VM that were waiting.

**Trace.** A capture in the guest showed a stall of 1.57 s in which no timer of TCP took part:

| Time in s | Event |
| --- | --- |
| 16.453 to 16.494 | The pause, as the history records it |
| 16.55 | The guest's kernel acknowledges a request, which its frozen program does not read. |
| 16.57 to 18.0 | The gateway sends with a held ACK, and the destination buffers that. |
| 18.024 | The agent's `Resume` delivers the buffer, and the guest runs. |

A stall counts from the time at which the VM is ready to run, so that a slow agent counts too. A build that timed the hypervisor's calls found `Pause`, `PrepareDevice` and `Resume` of up to 2.7 s without a fault of that host, and stalls of 3.5 and 4.0 s, with four clusters on those cores. The agents logged no event of over 200 ms.

**Causes.**

1. Each call passed through a proxy in the recorder, which also runs 1,000 clients. When those reconnect or close together, each of the proxy's steps waits in that process's run queue. Only faults with a breakpoint need the proxy, and this cluster has none.
2. The simulator called `PrepareDevice` within the pause. That call exists to wait for the RTNL lock before it, and every cluster on the machine takes that lock when it creates or deletes a VM. We did not trace the lock itself.

| Three pairs of runs, each pair at once | Calls over 200 ms | Longest `Pause` or `Resume` | Longest `PrepareDevice` |
| --- | --- | --- | --- |
| With the proxy | 8, 2, 7 | 1.14 s | 0.60 s |
| Without | 4, 0, 0 | Below 0.2 s | 0.78 s |

**Fix.** A cluster without breakpoints has no proxy, and the simulator passes the device with `Prepare`. No limit, fault or workload has changed, and the time of `Pause` and `Resume` still counts as a stall.

The report of a stall now says how many sessions waited with it, when its guest did not run, and which pauses and faults preceded it.

**What remains.** The 1,000 clients also close together at the end of a run. With three clusters on five cores, the last one read its EOF 1.2 s after the gateway had acknowledged the guest's FIN. Two further stalls of 1.6 and 1.9 s coincided with reconnects after a gateway's loss, and have no capture.

**Test.** `hypervisor.TestDeviceIsPreparedBeforeThePause`. The proxy's removal has none.
