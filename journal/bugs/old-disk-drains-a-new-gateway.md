# An old disk drains a gateway that was removed and enrolled again

**Found by** reading, when the deadline of such a drain was fixed. **Cause.** A removal deletes the drain, and leaves no later decision. The new process took the old disk's drain, and its reports even brought it back after the control node had repeated the removal.

**Fix.** The time of the node's revocation is that decision. A drain from before it is replaced by an undrain, both when the removal is repeated and when a report has it.

**Test.** `directory.TestOldDiskDoesNotDrainAGatewayThatWasEnrolledAgain`.
