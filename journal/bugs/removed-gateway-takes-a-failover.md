# The key of a removed gateway can take a client's stream in a failover or a search

**Found by** the review of the failover's design.

**Symptom.** A fake gateway with a removed gateway's certificate got the client's Attach frame. With a failover's ticket it also had the key for its proof.

**Cause.** Both find their gateway by unauthenticated answers, and accepted any certificate that the client did not know as revoked. A client learned revocations only when it dialed, which may be days ago.

**Fix.** Before the client trusts a gateway that neither a broker nor its holder has named, it must know every removal. Its holder already announces the time of the latest one. The client asks a broker if it lacks that one, or if it has had no input for over 70 s, counted with the machine's sleep. Without an answer it sends nothing, and tries again. The request needs no token and no quorum, and a `Client` sends one for all its sessions.

| Other option | Judgment |
| --- | --- |
| A secret that the successor must get from the VM's agent | A successor or agent of 0.2.0 has no such proof, so the attacker would claim to be one. It does not cover a search. Not built. |
| Always ask a broker | 20,000 further handshakes at each crash. Not built. |
| The holder sends the list | It does not cover a sleeping client, and an unsigned list would let one gateway revoke all others. Not built. |

**Cost.** After a removal or a sleep, the first failover or search takes one request to a broker, and waits while the client reaches none.

**Left.** A gateway that is removed in the 70 s after the holder's last word is still trusted, as it was just before. A broker of 0.2.0 answers without revocations. A client that was offline during the removal of its session's own holder still accepts that holder's certificate, because a reattachment is promised to work without the control plane (`TestKnownBugHolderThatWasRemovedInAGapIsTrusted`).

**Tests.** `client.TestUnnamedGatewayGetsTheSessionOnlyIfNotRemoved` and `failover.TestFailoverLearnsOfARemovalFirst`.
