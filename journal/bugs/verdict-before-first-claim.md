# A guest was reset although the successor had its session

**Found by** reading; it was a known issue.

**Symptom.** A gateway moved 20 sessions to a successor that had just been cut off from the VM's host, and crashed. The guests were reset at its verdict.

**Cause.** The agent learned of a transfer only from the successor's claim.

**Fix.** At the freeze, the holder sends the agent a `TransferNotice`, and withdraws it at a thaw. The agent keeps it as the successor's [pending claim](../pending-claims.md), and so asks that gateway before a reset. The notice is a new field of `SessionClaims`, in which an agent of 0.2.0 sees no claim. With the fix, those 20 sessions continued after a cut of 9 s.

**Cost.** One datagram for each transfer. The notice has no acknowledgment, which would add the host's round trip to each freeze, and stop the transfers of a gateway that cannot reach the host. So the bug remains if it is lost too, or if the agent restarts or the VM migrates after it.

**Test.** `TestVerdictBeforeTheFirstClaimSparesAnAnnouncedSuccessor` and `TestCanceledTransferDelaysNoReset` in `internal/host`; `TestAgentLearnsOfATransferBeforeItsCommit` in `internal/gateway/loop`.
