# A closed sender's upload was lost between two credits

**Found by** the independent test of streams.

**Symptom.** A published client uploaded and closed. The server read 100 MB quickly, and then 5 kB/s. The upload lost 11 to 18 MB.

**Cause.** Credit returned only in quarters of a window that had grown to 16 MiB. The client saw a zero window for minutes, and its kernel discarded the closed socket.

**Fix.** A window that takes over 2 s to consume returns its credit in steps of 16 KiB. That applies to both directions, and to the library. With shortened timers, 3 of 3 published uploads lost bytes before, and 0 of 6 afterwards.

**Cost.** More Credit frames and window updates for a slow consumer with a large window. A sender's kernel can still give up, as it did for 4 of 6 direct connections in those runs.

**Test.** `frame.TestLargeWindowReturnsASlowConsumersCreditInSmallSteps`.

**A regression of this fix.** Its step of 16 KiB was the whole window of a guest on a gateway with a short memory budget. A download that paused for 2 s then never got credit again. The step is now at most a quarter of the window. Test: `frame.TestSmallWindowReturnsCreditAfterAPause`.
