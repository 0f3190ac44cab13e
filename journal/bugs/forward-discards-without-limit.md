# `forward` discards a guest's stream without limit

**Found by** the independent test of the clients. 4926c63 reset the guest at its first write, and [lost the upload](forward-dropped-complete-upload.md).

**Symptom.** A program uploaded 1 MB and closed. The guest only wrote. After six client timeouts, the session still held up a drain.

**Cause.** The gateway saw a live client, so its limit for orphaned sessions did not apply.

**Failed attempt.** In da39ea5, the command reset the session once the guest had written for the gateway's client timeout without taking more of the upload. The independent test of that fix lost an upload: with a timeout of 10 s, a guest that read 25 kB/s without a gap was reset after 111,140 of 1,000,000 bytes. The command sees progress only in steps of credit, and even the gateway sees no reads behind a zero window. The attempt was undone, since lost bytes are worse than a session that a drain's deadline or `session delete` can end.

It had also missed an upload whose rest fits the gateway: the command then calls `Close` and sees no more writes.

**Second failed attempt.** The gateway applied an orphan's rule after that Close: a guest that writes must acknowledge a byte within the client timeout. That reset the guest that only writes, and also one that echoed a byte every 200 ms from an upload of 50,000. It was undone.

**Why no fix exists.** A guest that reads slowly reopens its window only after it has read a large part of its buffer, which can take any time. Until then it sends the same segments as one that never reads. So any timeout loses some slow guest's upload, and confirmed bytes come before timely resets. It is listed as a limit.

**Tests.** `closed_upload_has_no_timeout.py` in `test/knownbugs` shows the limit. `scenarios.TestForwardDeliversAClosedUploadToASlowGuest` fails with either attempt.
