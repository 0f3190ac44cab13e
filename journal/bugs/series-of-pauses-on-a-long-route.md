# A series of pauses on a route of 100 ms stalled a session for 21 s

**Found by** `TestLongRoutesKeepPromises`, in about one run of three.

**Method.** Twelve `linux` VMs with eight sessions each (CUBIC and BBR; echo, download, two-way and slow), half of them with a firewall, and a capture in each guest. Each VM had series of 1 to 14 pauses of 150 to 500 ms, up to 250 ms apart. A case is the longest silence of a session after a series. Six VMs with up to 8 shorter pauses had not shown the bug in 416 cases.

**Causes.** The four long stalls that we read all ended in a wait for the persist timer at the window of 32 bytes.

1. The held ACK joined the pauses. A repair with a request takes six round trips, and each further pause began it again. So the guest saw one outage of seconds, with the backoff and the rate sample that the repair is meant to prevent.
2. A pause lost the release, and the next repair took that ACK for one that the guest had. Preloaded data delivered it, and the destination cleared its echo, so the guest kept its backoff.
3. The SACK was repeated after 20 ms and given up after 80 ms, before any answer could arrive.
4. The small window then had a minute.

**Fix.** [../repair-on-long-routes.md](../repair-on-long-routes.md) has the rules and their measurements.

**Tests.** `repair_series_test.go` in `internal/gateway/tcp`, and `TestLongRoutesKeepPromises`.
