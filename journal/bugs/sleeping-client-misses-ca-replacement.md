# A session whose client sleeps through a replacement of the CA never reattaches

**Found by** the independent test of the operator's tools. The client repeated `certificate signed by unknown authority` if its token had left the store, or while the control plane was down.

**Cause.** It learned a new CA only from `GetAuthority`, which needs a quorum and a known token. Reattachment is promised to need neither.

**Fix.** The feed gives gateways the signed replacements. In the handshake of a reattachment, a gateway sends the latest four in the certificate's OCSP field, and the client checks them as it checks a broker's answer.

| Option | Verdict |
| --- | --- |
| `GetAuthority` without a token | Not built: it does not cover the outage. |
| A certificate for the new CA from the old one, in each node's chain | Not built: it changes the credentials' files and enlarges every handshake. |
| A frame after the handshake | Not built: the client would have to complete a handshake with an unverified peer. |

**Cost.** After a replacement, each reattachment's handshake is larger by two to four documents, each with the CAs and one certificate. Other handshakes are unchanged. A client of 0.2.0 ignores the field, and keeps the bug.

**Test.** `TestSessionReattachesAfterAMissedCAReplacementWithoutTheControlPlane`.
