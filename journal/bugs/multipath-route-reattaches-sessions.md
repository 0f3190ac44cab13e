# With a multipath route, each session reattaches twice a second, and its reset is late

**Found by** the independent test of the clients, on Linux with two source addresses and `net.ipv4.fib_multipath_hash_policy=1`. 0.2.0 has it too.

**Cause.** The check of the route connects a new UDP socket, whose random port selects the next hop. So half of the checks saw another source. Each of those replaced the connection, canceled the running attempt, and restarted the search. The backoff from the brokers had the same check, and so ended at once.

**Fix.** A check that sees another source repeats the lookup up to 64 times, and reports a change only if none returns the previous source. A stable route with one next hop still needs one lookup. A false change has a probability of 1e-8 for each check with four equal next hops, and 2e-4 with eight.

One fixed port for all checks was the alternative, and was not built. Its next hop need not be that of the TCP connection, so half of the sessions would still reattach once. The port could also be taken between two checks, and a stored backoff outlasts its process.

**Limit.** The connections to one gateway share one watched source. If the route loses another next hop, the sessions on that one notice by their silence, after about 3 s.

**Measured** with 8 sessions for each client build in the same run, half of them with failover, on a machine with a load average of about 60. Each pair is before and after the fix.

| Round trip and fault | Reattachments before the fault | Last reset | Last failover |
| --- | --- | --- | --- |
| 200 ms, cut | 31, 0 | 8.5 s, **7.3 s** | 10.4 s, 8.0 s |
| 200 ms, cut | 30, 0 | 9.2 s, 4.3 s | 7.4 s, 5.0 s |
| 200 ms, cut | 20, 0 | 7.9 s, 4.3 s | 7.5 s, 4.7 s |
| 200 ms, freeze | 28, 0 | 5.3 s, 3.7 s | 7.2 s, 4.8 s |
| 40 ms, cut | 120, 0 | 4.6 s, 4.6 s | 4.9 s, 4.8 s |

The first run is not explained. All 16 sessions took 6.6 s or more in it. The times include the `ip` command that makes the cut, which took 1 s in another run on that machine. It was timed only in the second and third rows, at 0.2 and 0.1 s.

**Test.** `client.TestMultipathRouteChangesOnlyWhenItLosesTheSource` saw 474 changes in 1,000 checks before the fix.
