# A test of the load generator failed on a busy machine

**Found by** a run of CI.

**Symptom.** `traffic.TestCorrectPathPasses` had "only 11 of concurrent_count 12 were open". Beside three busy loops on each core, 7 of 15 runs did.

**Cause.** The test was wrong. Two of its 12 sessions are replaced every 0.2 s, and the checker requires 95% to be open at one instant. So a correct run failed whenever a replacement was still connecting then.

**Fix.** The test has 28 further silent sessions, and expects their samples too. The checker is unchanged. Under the same load, 30 of 30 runs passed.
