# Published services: ports and the plain client leg

## One port for each service

A cached DNS answer names an address and carries no tenant, so the port alone must identify the service. Giving each service its own address on each gateway would allow port 443 for all, but needs services times gateways addresses, and a takeover would move thousands. With one port on all addresses, the quarantine is one record, and a takeover moves one address. The cost is one listening descriptor for each service and gateway process. This was reasoned about, not measured.

DNS names join the service's and the tenant's name. Both may contain dots and upper case, so different services could get one name; publishing refuses the second. That still let tenant `corp` take `web.acme` from tenant `acme.corp`. Refusing or encoding every dot would have broken names that collide with nothing. So a name belongs to the tenant with the narrowest domain above it, which both publishing and the creation of a tenant check.

## The plain leg

`session.Stream` is unchanged. The plain leg gives it unlimited credit toward the client and lets the socket push back, and reads only as many bytes as the stream has granted. A health check is a session without a client, so it inherits the wait for a paused VM. The TLS path gains a few branches on one flag; their cost was not measured.

With `SO_LINGER` 0 a close discards unsent bytes, and without it a crash looks like an EOF. So an ended session keeps its socket until `SIOCOUTQ` is zero, which also keeps it on the backups' lists until then.

## Measurements

These are noisy: other programs used 36% to 64% of the gateway's CPU. `make bench` with `--cpus 24-31 --hosts 4 --duration 1s`, median and range of three runs, HAProxy without TLS and with `splice-auto`:

| Row | ovgate | HAProxy | Advantage |
| --- | --- | --- | --- |
| Round trips per CPU-second | 42,424 (36,576 to 48,867) | 22,160 (18,071 to 22,941) | 1.91 |
| Upload, Gbit/s per core | 8.60 (7.90 to 9.92) | 13.1 (11.4 to 15.9) | 0.66 |
| Download, Gbit/s per core | 7.06 (6.02 to 7.22) | 12.3 (12.1 to 12.4) | 0.57 |
| Connections per CPU-second | 3,368 (2,888 to 4,077) | 4,674 (3,065 to 5,872) | 0.72 |

The backups and the control node took a further 187 µs for each connection. No row was profiled. HAProxy can splice without a copy, while a TCP in user space must copy. Each connection costs ovgate up to four control messages and two audit records, and HAProxy logs nothing here. `published_stall_p99` runs to its end, but its only run shared saturated CPUs with other programs, so it has no valid figure yet. [syn-gate.md](syn-gate.md#cost) has a later profile of the connections row.

`storm-published.yaml`, one run at load averages near 100: every count zero, 75,000 sessions, 1,851 pauses, 21.6 KiB of gateway memory for each session. The stall's p99 was 36.8 ms at the customer's rate and 66.6 ms at ten times that, with a maximum of 303 ms. That keeps the promises and misses the goals; the latency of unaffected sessions already had a p99 of 35 ms before any migration.
