# Resetting a dead gateway's connections in the guest

## Problem

A guest must see a reset within 5 s of its gateway's death, also on an idle connection, after a migration and after an agent restart. A RST needs the exact sequence number.

## What the table holds

Tracking sequence numbers costs a write for each packet, and they are stale after a restart. A tickle ACK needs only the 4-tuple: the guest's reply states the number. An entry is therefore 18 bytes when encoded and changes only at SYN, FIN and RST, or at the first packet after a sweep. The next tickle confirms the reset, because a guest without the connection answers it with RST. Rounds are 600 ms apart, since Linux answers one such segment per connection in 500 ms.

The tests reset 138 idle connections in a gVisor guest and in a Linux guest: running, after a migration, while paused, after an abort and after a restart. A doubt that gVisor would ignore a tickle without a timestamp option proved wrong.

## Leaks

FIN and RST do not cover a guest that times out silently, or a late duplicate that creates an entry again. An idle timeout would drop the entries of idle shells, which are the ones that need the table. So an entry that is idle for 10 minutes is tickled: an ACK keeps it, and a RST or 20 unanswered tickles remove it. Only a gateway's packets create entries, so a guest cannot fill the table.

## Surviving a restart

These options were reasoned about, not measured.

| Option | Verdict |
| --- | --- |
| Periodic snapshot | Loses the connections of the last period, or rewrites a large table often. |
| Memory-mapped table | No window, but a slow disk stalls packets in a page fault, and a full one raises SIGBUS. |
| Append on the packet path | No window, but a slow disk stalls every VM of the host. |
| Append from another goroutine, with compaction | Chosen. The window is one goroutine wakeup, and any later packet of the connection closes it. |

Closes are not written. Restored entries are marked idle, so the first sweep removes those that the guest no longer has. The file is not synced: whatever loses the page cache also ends the guests.

## Old state reset live connections

Two cases lost sessions once an ingress address had been reused. Both are now tests in `test/failures`, which fail on fc94469.

- A VM returned to a host whose restarted agent had its former connections in the state file. Those entries replaced the handoff's. Two incarnations with 1,000 sessions each share about 15 4-tuples, and the verdict on the first reset those of the second.
- An agent with an old or empty disk knew a verdict for the address, but not yet its new holder, and reset whatever the guest sent there.

The first fix that comes to mind, letting the handoff win, leaves the same fault for `Attach`, which has no handoff. Ignoring the file would leave idle connections open after a restart. So the question was what can turn a saved entry into evidence. Only the chosen option was built.

| Option | Verdict |
| --- | --- |
| Trust a file that is younger than the quarantine | A disk cannot prove its age, and the quarantine is a setting. |
| Save sequence numbers, and compare them with the guest's answer | Identifies the connection, but needs a write for every few megabytes, and a kill loses the last ones. |
| Trust an entry whose gateway this process has heard | Correct, but misses a gateway that dies while the agent is down. |
| Ask whether any live gateway has the address | Chosen. A lease ends only with a verdict, so an unused address means that the connection's incarnation has one, whichever it was. If the address has a holder, the guest's answer goes there, and the holder knows. |

The feed answers that question, and gateways answer it when the control plane is down. Any gateway can contradict the feed for 500 ms, because a restored store lacks the later leases. This costs one round: 3.6 s instead of 3.0 s from a freeze to the guest's reset, and only for a connection that has had no packet since the restart.

With the control plane down, that round made the reset of a gateway that had died during the agent's outage take 4.3 s from the agent's start. The agent waited for 3 s of silence before it asked for the verdict. It now asks at once about a gateway that it has never heard.

Reading the other senders of resets found two more cases, neither of which was reproduced on processes:

- A guest's packet went to the holder of its destination address, although the entry named its incarnation. After a restore, two live incarnations can have one address, and the wrong one resets the connection. The entry now selects the gateway.
- A published service's backup decided once, at the verdict, whether the address had a successor. It now stops its RSTs as soon as one appears.

## Stateful firewalls

With `ct state invalid drop` in the guest, 25 to 48 of 100 connections were never reset. Linux's connection tracking drops an ACK whose numbers are above its window. The tickle's acknowledgment number was always 0, so a connection that failed on it failed in every round.

| Option | Verdict |
| --- | --- |
| Random numbers in both fields | About one tickle in four passes, by reasoning, which is too slow for 5 s. Kept, for the idle probes. |
| Track the real numbers | They are stale after a restart, so a second mechanism would be needed. |
| A SYN, which connection tracking passes on an established connection, and to which the guest sends a challenge ACK | Needs no state. But for a connection that has ended it reaches the listener, and every confirmation would. |
| An ACK, and a SYN only after an unanswered ACK | Chosen. A guest without a firewall sees no SYN. |

104 connections behind that rule were reset 3.0 to 3.7 s after their gateway's loss: on a running VM, after a migration and after an agent restart. If the agent was down at the verdict, they were reset 0.66 s after its start. A SYN goes only to a connection that is known to be dead, since a TCP without RFC 5961 resets on a SYN inside its window.

Clients of published services had the same fault: with that rule on the client's side, `TestTakeover` fails on fc94469. A SYN is invalid in that direction, but a SYN-ACK passes, and creates no state. The backup sends it in the same round, and the times stayed at 3.8 s (frozen) and 3.2 s (lost). The first version of this test put the odd ports behind the firewall and passed on the old code, because Linux prefers even ports for `connect`.

## A changed MAC address

Learning from the guest's frames is not enough: an idle guest announces nothing, and ignores the frames for its old address. So the agent adds an ARP request to a write when the guest has sent nothing for a whole check interval of 150 ms. With that rule alone, the reset of an idle guest that had changed its address took 4.1 s, since the first round of tickles only started the interval. The first write after 2 s without one now asks at once.
