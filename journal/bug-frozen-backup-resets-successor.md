# Open: a frozen backup resets a healthy gateway's published sessions

**Found by** the independent test of access.

**Cause, by reading.** A backup gives up a dead gateway's address only when the mesh lists a successor. Until then it announces the address, and its kernel resets the successor's clients.

**Untried design.** Mark each gratuitous ARP with its incarnation and role. A holder reads those before each renewal, and yields to an owner without a verdict. A queued announcement of an earlier owner must not count. A frozen holder's kernel answers ARP for up to 3 s, so a successor must announce for that long before it listens.

**Test.** `access/stale_holder_resets_successor.py` in `test/knownbugs`.
