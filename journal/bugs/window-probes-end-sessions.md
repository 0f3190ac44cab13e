# A client's outage ended its session after 28 s

**Found by** the independent tests of the clients and of users' reports.

**Symptom.** A session ended after 28 s if the client wrote while its link was down, or if the gateway faced a zero window. A closing session missed a changed address for 10 minutes.

**Cause.** Both ends set `TCP_RTO_MAX_MS` to 2 s. It also spaces window probes, and Linux aborts after 15 unanswered ones whatever `TCP_USER_TIMEOUT` says. A closing session can send no frame, so it had no probe.

**Fix.** The cap applies only while a socket retransmits into an open window. The client ends the wait for a window probe: it pushes its unsent bytes at the first answered query, and sends a Heartbeat frame after each silence. A closing session probes with TCP keepalives.

**Failed attempts.** The first version, fb93377, was reverted. Its run of 9 minutes kept all sessions open, but the stopped `connect` printed 0 bytes. The test had stopped it as soon as the guest accepted, before `Dial` had returned, and it passed that step once it waited for a first byte. The next run recovered only after 5.07 s. Losing the continued process's window update on purpose gave the same 5.0 s, the time of the silence's first probe. With the frame after a silence it takes 0.2 s.

**Cost.** One `ioctl` for each visit of a session that has written, and a visit each second while output is unacknowledged. Uncapped probes still end after about 15 minutes, which matters for a longer `--client-timeout`. By reading, Linux gives up after 4 minutes with segments in flight behind a window that the peer has retracted. A gateway now [prevents both](kernel-ends-sessions.md).

**Tests.** `failures.TestOutageOutlastsWindowProbes` (9 minutes with `-full-outage`), `failures.TestChangedAddressResetsClosingSession` and `client.TestFrameAfterASilenceDrawsAProbe`.
