# Revocations and the login proof

## Problem

By reading fc94469: a host with a VM, or a node that had never registered, could not be removed. A removed control node could still fetch the database. Nodes kept revocations only in memory, and clients had none. The key of the login proof was the token's hash, which is in every backup; a test server with that hash received the token.

## Where revocations are kept

The list only grows, so copies of any age can be merged. Each node saves it beside its credentials. The data directory was the obvious choice, but gateways have none, and a restore moves that of a control node away. With its own copy, a control node puts removals back into a restored store. It does not take them from gateways, since one gateway could then revoke every node. The cost is a writable credentials directory.

Clients get the revocations of gateways and control nodes with each ticket response. Those of hosts are left out, since a fleet may remove thousands. `connect` is a new process each time, so the list is saved beside the configuration, under a digest of the CA: two clusters may both have a `gateway-0`.

Two consequences were easy to miss. A gateway can give clients further CAs for verdicts, which would have outlived its removal. And clients now refuse an old verdict whose signer was removed later, so nodes replace it with the copy that a control node signs again.

`--force` at first refused a member of the embedded store. etcd reads Raft messages from connections that it dials, and we found no hook that checks the certificate on those. [member-revocation.md](member-revocation.md) has the later solution.

## The login proof

| Option | Verdict |
| --- | --- |
| Another hash of the token as the key | Whatever the store holds is in the backup. |
| A cluster secret in the control nodes' credentials | Existing clusters have none, so the operator would have to distribute one. |
| The token ends with a digest of the CA | Chosen. |

A digest alone would end every token's logins at a replacement of the CA. So each control node signs its trusted CAs while there are several, and the store keeps those documents. A client follows them from the CA that its token names. A document is valid as long as its signer's certificate, at most two years; after that such a token needs `--ca-file`.

Older tokens cannot be protected: the backup holds everything that the cluster knows about them.
