# A test's reserved port was still in use

**Symptom.** `TestWriteOfAKilledNodeWithAnExternalStoreIsAudited` failed once in CI, because etcd could not bind the address that the test had just reserved.

**Cause.** `storetest.ReserveAddress` listened on port 0 and closed the listener. Another test had forked in between. Its child had a copy of the descriptor until its exec, so the socket still listened.

**Fix.** The socket is bound with `SO_REUSEADDR`, never listens, and stays open until the test ends.

**Test.** `TestReservedAddressIsFreeWhileOtherTestsFork` failed in five of five runs without the fix.
