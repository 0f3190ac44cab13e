# A guest without D-SACK stalled for 3.5 s after a migration at 3% loss

**Found by** the independent check of clients' histories.

**Cause.** The answer to a request's probe is recognized by its D-SACK block, or from the third attempt on if it has no block. After a lost upload segment each ACK had an ordinary block, so no answer counted. The repair held the ACK, and the data that would have filled the gap, for all 32 attempts.

**Fix.** Only a block below the acknowledgment number counts as a report. And a request ends 1 s after the first answer, whatever keeps it from its own. The longest stall of 30 migrations was then 0.1 s.

**Tests.** `tcp.TestOrdinarySACKBlockDoesNotHideTheAnswerToARequest`, `tcp.TestUnansweredRequestEndsAfterASecond`, and the rows without `tcp_dsack` of `tcp.TestLostPacketBeforeAPauseDoesNotPaceTheGuest`.
