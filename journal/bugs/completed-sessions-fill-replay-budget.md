# Completed sessions fill a VM's replay budget, and a later failover fails

**Found by** the independent test of mobility. After 600 requests with replies of 150 KiB, a download with under 2 MiB unconfirmed could not fail over.

**Cause.** The client's confirmations reach the agent as marks on the gateway's packets. After the guest's FIN there is no further packet, so each record kept its reply for 60 to 90 s.

The same gap hid the transfer of a session whose guest had closed, since that needs no claim. A returning client could recover a second copy. A first fix refused the failover of such a session from a retired gateway, and so lost it if its successor crashed.

**Fix.** A holder sends the agent a `ReplayNotice` when it adopts such a session, and when any session's client will not return. The first moves the fence, and the second removes the record. The refusal is gone.

A claim without progress would remove the record too, but a late one could set a fence on a later connection with the same ports.

**Cost.** One datagram for each session with failover.

**Remains.** The notice is not repeated. After its loss, the record stays as before, or names the previous gateway. At a full budget, a record still drops only its own oldest bytes.

**Tests.** `TestCompletedSessionLeavesNoReplayRecord`, `TestClosedSessionThatHasMovedIsRecoveredOnlyAfterItsHoldersCrash`.
