# Quick migrations kept a guest from being reset

**Found by** the independent check of clients' histories, once: a guest with a stateful firewall was reset 9.5 s after its gateway's death.

**Cause (by reading).** The firewall drops a tickle ACK with unknown numbers, and the agent sends a SYN in the next round, 600 ms later. The handoff omitted that an ACK was unanswered, so each new host began with an ACK again.

**Fix.** A dead connection's record carries that state in a spare flag. Agents of earlier versions pass the flag on and ignore it.

**Still open.** A guest keeps an idle connection after a lost state file, and one whose tickles are all lost. If the gateway dies before the agent without its file has heard from it, no node has the connection's ports any more, and a guest answers a tickle only for the exact pair.

**Test.** `TestTicklesAlternateAcrossHandoffs`. The case was not repeated with real processes.
