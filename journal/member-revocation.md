# Revoking a running node

## A member of the embedded store

`node remove --force` refused a member, because the check in the store's listener was not enough. Raft messages travel in the responses of long streams that the receiver opens, and etcd has no hook for the certificates of its outgoing connections. A revoked member would have kept reading and voting.

| Option | Verdict |
| --- | --- |
| Remove the member from Raft | The start rules depend on fixed member names, and etcd never readmits a removed ID |
| etcd's CRL file | By reading, it applies to listeners only, and by serial number, which a revocation does not know |
| Restart etcd with another address for that member | Every member restarts at once, and a cold start waits for the revoked one |
| Chosen: etcd's `CutPeer`, which drops messages in both directions | To Raft it is a partition, so no safety argument changes |

A member stays cut until the listener sees a newer certificate for its name. The first version never readmitted a running member: its old streams stayed open, so it sent no request with the new certificate. Streams now check the revocation at each write.

The node to be removed passes the request to another broker, since it may lose its quorum before it learns the result. A removal that leaves no running majority is refused, which also excludes a store with one member.

Left: after a readmission, a holder of the old key who takes over the member's address is accepted by etcd's outgoing connections.

## A host

Trying `--force` on a host with open sessions showed that they kept echoing for the 24 s observed, while listed as `host_silent`. Routes trusted their location's endpoint without asking whether it was still registered. Asking for every packet would put a lock on the data path, so a route asks only if its host's name has ever been revoked.

An agent that ran briefly with another host's credentials left its endpoint in the store, and the directory then refused the real host's reports for good. Adopting the endpoint that a control node hears would race with a legitimate change of address. The agent now registers again when the directory refuses a report that is newer than its record.
