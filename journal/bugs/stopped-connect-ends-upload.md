# Ctrl-Z made `connect --half-close-timeout` end a truncated upload with EOF

**Found by** the independent test of the clients.

**Symptom.** `producer | ovgate connect --half-close-timeout 5s` was stopped for 7 s. After `fg`, the half-closed guest read 200,000 of 800,000 bytes and EOF, and `connect` exited with 0.

**Cause.** The idle time was a difference of clock readings. The clock runs while the job is stopped, and so the first poll after the stop ended the input before the producer could write.

**Fix.** The idle time is the number of polls times their interval. A ticker drops the ticks that its process misses.

**Test.** `commands.TestStreamEndings/a_stopped_job_does_not_count_as_idle_stdin`.
