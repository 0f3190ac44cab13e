# Partly open: a published client got no reset after a long absence, or after a SYN flood

**Found by** a review of the journal.

## After 10 minutes away: fixed

**How it showed.** A client whose network returned 10 min 20 s after its gateway's loss had no reset in the next 65 s.

**Cause.** An idle session waits 12 h for its client, but the backups gave up the address and their tickles after the client timeout.

**Fix.** They continue for as long as an idle session waits, until each client has confirmed. After the client timeout the rounds are a tenth of it apart, like a live gateway's keepalives. The same client was reset after 45 s.

**Cost.** A client behind a NAT that drops the tickles never confirms, so a backup often holds a dead gateway's address for 12 h, unless a new incarnation takes it.

**Test.** `public.TestTakeoverWaitsForAbsentClients`. The run with real processes takes 12 minutes, and is not in the suite.

## After a SYN flood: open

A client is connected at the SYN-ACK, so a backup must have its tuple before that. During a flood this needs state and replication for every forged SYN, or else drops real ones. A forged SYN equals a real one until it is answered, so no gateway can both serve through an unlimited flood and list every client first. Answering with an invalid SYN-ACK would make a real client prove itself with a RST, but a stateful firewall drops that answer, and its clients could not connect at all. Evicting the oldest handshakes instead of opening the gate would raise the threshold from about 1,000 SYNs a second to what the gateway can replicate, but not remove it.
