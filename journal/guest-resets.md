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
