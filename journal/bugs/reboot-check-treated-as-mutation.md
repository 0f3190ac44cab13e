# A lost broker ended `host wait-reboot-safe`

**Found by** the independent test of the operator's tools. The previous release has it too.

**Symptom.** The command failed with "CheckHostReboot may or may not have been applied", although two brokers served.

**Cause.** The client repeated only methods whose names start with `List` or `Get`.

**Fix.** It repeats `Check` methods too. The only other method that writes nothing is `Backup`, which is unchanged: its stream can also break after the response has begun.

**Test.** `client.TestLostRebootCheckIsRepeatedAtAnotherBroker`.
