# `forward` lost the message before a local reset

**Found by** the independent test of the clients.

**Symptom.** A TLS 1.3 client wrote a message and closed. Its unread session tickets made that a RST. In a migration, 0 of 20 messages arrived, and without one, 2 to 12 of 20 messages of 100 kB. Published ports delivered all.

**Cause.** The command aborted the session at once, and the gateway discarded what it held.

**Fix.** `forward`, and `connect` on a TCP socket, send the rest of their input, and then a close_notify alert without a Fin. The gateway treats that like a published client's RST: it delivers the bytes, and then resets the guest. An earlier gateway takes the alert for a violation, and resets at once. The poll for a reset skips a socket that was read in the last 4 s. With the first limit of 0.5 s, the independent test of this fix lost the end of 100 kB on an uplink of 1 Mbit/s.

**Left.** A message is still cut off if one read of up to 256 KiB waits longer than that, as one above 48 to 64 KiB does in a long pause. It looks like an aborted upload, and a local reset must end that session during the pause.

**Tests.** `scenarios.TestMessageBeforeALocalResetSurvivesAMigration`. `large_message_before_local_reset.py` in `test/knownbugs` shows the rest. `session.TestEachEventInEachState` had expected the violation.
