# Replacing a gateway process without losing its published sessions

## The problem

A published client cannot reattach, so an upgrade by a second instance left its session with the old process for as long as it lasted. That process also kept the public address, so each upgrade needed another one, and so did a client port on 443.

## What the new process is

| Option | Judgment |
| --- | --- |
| The same incarnation, after `exec` or with its keys passed on | It needs no control plane. But the mesh's counters, the locations, the tickets' clock and every TLS leg would need a second snapshot, all sessions would stand still at once, and a new binary that fails could not be undone. Not built. |
| A temporary process, and a second transfer back to the configured ports | Every session moves twice, and one client of 19bcf43 keeps those ports for weeks. Not built. |
| A new incarnation that gets each session by an ordinary transfer (chosen) | The ownership rules are the tested ones, and a failure loses at most what has moved. Its registration needs the control plane. |

A published session's store carries its descriptor over a Unix socket. All other transfer messages use the ordinary stream. Both processes then have the socket, and the commit decides who may use it.

`cloudflare/tableflip` was considered from its description only. It passes listeners at `exec`, whereas sockets must pass for seconds afterwards, and the old process must be able to take the listeners back. The channel here is 200 lines.

The new process is not the old one's child either. `ExecReload` starts it, so it gets the unit's present command line and environment file, and its errors reach the operator as the reload's result.

## Ports

| Port | Choice |
| --- | --- |
| Public listeners | Passed. With `SO_REUSEPORT`, closing the old listener would reset its accept queue. |
| Client port, metrics | Passed, so that 443, a NAT and Prometheus need no change |
| Cluster ports | The next free range, 30 further on. Hosts know an incarnation by its endpoint. Multiples of 100 are open in today's firewalls, but belong to other instances: one that had lent its ports could not start again. |

The shared client port had a fault that was found by reading the client. It takes another incarnation's answer at its holder's endpoint for a crash. So a client that a NAT reset during the upgrade got `gateway_lost` before its session had moved. The old process now lists its sessions, and the new one reports them as held and defers their Attach frames until they arrive. The first test of this passed without the fix, because both processes read the UDP port, and the old one had answered. With queries over TCP it fails without the fix.

One cost remains. A replaced process that still drains cannot be asked for a session, so no search among all gateways is complete until it exits. A client whose session was lost with a retired gateway waits for that.

## Resets

| Case | Rule |
| --- | --- |
| A crash between the commit and the replication | The new process stores a session only after a backup has confirmed its tuple. |
| The only other gateway is the sibling | Siblings are no backups. A new process that died after its registration would otherwise hold the SYNs of a single gateway until its verdict. |
| A sibling freezes | Its kernel keeps the sockets, and the backups send no RST while a live gateway has the address. So the other process kills it after its verdict. Making the sibling a third backup that sends RSTs would not have freed the listeners. |
| The machine is lost with both | A backup keeps the first one's list for 4 s, in case the second has other backups. It also ignores the announcements of a listed gateway, which would have delayed the takeover until 4 s after the last one. The test with real machines passes without the first, so a unit test covers both. |
| The old process retires | It first waits until its backups' lists are empty. They would send tickles to live clients for 12 h. |
| The old process exits | It leaves the address on the interface. Without that, the test sees one deletion. |

In the test with four machines, clients were reset 3.1 s after the new process froze, and 3.7 s after the loss of a machine with both.

## Two descriptors for one socket

A close removes a socket from an epoll instance only if it is the last descriptor anywhere. The holder's later events would have reached the next session with that number, and an EPOLLERR resets it. A leg that has ever been shared now leaves the instance explicitly.

A frozen session drops its events. A TLS leg finds a RST by reading, but a plain leg without credit does not read. So a cancellation asks epoll for the present state again.

A successor takes a published session beyond its tenant's share of memory. The socket's buffers exist anyway, and the session has nowhere else to go.

## systemd

The stand-in for `systemctl` passed at once. systemd 252 itself, as process 1 of an emulated virtual machine, showed a serious fault: after a reload, `systemctl stop` sent SIGKILL at once. The new process had announced itself with `MAINPID` while it was still the reload command's child, and systemd never waits for such a main process. It did notice its death and restarted the unit, so only the stop showed it. An intermediate process now starts it and exits. With that, a start, two reloads, a reload with a bad file, a kill, a restart and a stop behaved as documented, and one published session echoed through the first three reloads. That run is not part of the test suite.

systemd kills the rest of a unit when its main process exits. `KillMode=process` would spare a draining predecessor, but after a crash that one may hold the ports that the restart needs. So every process holds one pipe, and the last waits for its end.

The new process becomes the main one at the finish, so that its own failure restarts nothing. The price is that the old one's crash during those seconds restarts the unit.

## The gap

10,000 published sessions, 100 of them with a message every 10 ms and the rest with one every 2 s. Everything ran on 4 virtual cores, at a load average of about 100 on 32.

| Run | Start to finish | Busy sessions' longest wait, median and maximum | Any session | The same without an upgrade |
| --- | --- | --- | --- | --- |
| 1 | 3.9 s | 57 and 78 ms | 85 ms | 11 ms |
| 2 | 3.8 s | 53 and 99 ms | 99 ms | 16 ms |
| 3 | 3.6 s | 30 and 56 ms | 60 ms | 8 ms |

The duration is the transfers' limit of 3,200 a second. The waits are mostly not those of the sessions' own transfers: with 10 busy sessions among 10,000 idle ones, the longest was 18 ms, and nearly all above 8 ms hit several sessions at the same moment. Their cause was not found. An earlier load of up to 120,000 messages a second saturated the cores, with waits of 281 ms without an upgrade and 818 ms with one.

## What an independent test found

| Finding | Rule |
| --- | --- |
| The new cluster port was blocked for TCP. The stores took the Unix socket, and their answers the old port, but no commit arrived. Every published session stood still, and the reload succeeded. | The old process needs an answer on the transfer streams before the handover. |
| With 32 MiB for 60 busy sessions, the published ones took the tenant's share of memory, and 7 of the 20 over TLS were refused. They stayed with a process that loses its client port at the finish. | Every session of the predecessor is exempt from its tenant's shares. |
| A frozen predecessor continued within 300 ms of its verdict, before it was killed. It took the closed channel for a failure, and tried to start another incarnation forever. | The successor always sends its last step, which ends the predecessor. |
| `SO_PEERCRED` names the process that called `listen`, so messages named the first generation. | The successor listens again. |
| After a failover, a slow reader got one zero byte in place of its own, also without an upgrade. gVisor's window probe carries that byte at an acknowledged sequence number, and the agent stored it. | The replay record ignores a segment that is wholly acknowledged. |

These worked at once: three generations with a client of 19bcf43 in each, 300 sleeping clients through two upgrades, an IPv6 client, blocked UDP ports, and a connection from another user. Usage and the session limit were exact after two upgrades. With 201 of 205 sessions open, 7 of about 80 new ones were refused during them.

In one of two runs with 200 sessions with failover, 5 were lost when the new process was killed amid the transfers. That fits the failover's limit on sessions that have just moved.
