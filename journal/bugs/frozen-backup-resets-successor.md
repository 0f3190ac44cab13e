# A frozen backup reset a healthy gateway's published sessions

**Found by** the independent test of access.

**How it showed.** A backup held a killed gateway's address, and was frozen for 1.2 s or cut off from the mesh while that gateway started again. It then reset all of the successor's clients.

**Cause.** A backup gave the address up only when the mesh listed a successor. Until then it announced the address, and its kernel answered the successor's clients with RSTs. The successor did not wait for the release.

**Fix.** Both sides use the public segment, which is where the harm is done.

- An owner puts its incarnation into the unused hardware address of its gratuitous ARP. A backup reads those before each renewal, and holds no address that another incarnation has announced within 4 s. The time limit keeps a queued announcement of an earlier owner from preventing a takeover.
- A frozen backup's kernel answers ARP for another 3 s. So a successor listens only after three ARP probes (RFC 5227) have had no answer from another machine. That also covers a backup of an older release.
- A backup that is cut off from everything answers no probe. So the successor also waits until it hears each public gateway without a verdict, for at most 5 s.

**Rejected.** A fixed wait of 3 s would have delayed every start.

**Cost.** A gateway with a `public-interface` listens 0.2 s later, and up to 5 s later while another gateway is silent. Two running gateways with one address no longer both listen.

**Tests.** `published.TestFrozenHolderSparesTheSuccessor`, `TestDisconnectedHolderSparesTheSuccessor` and `TestPartitionedHolderSparesTheSuccessor`. All three failed without the fix.
