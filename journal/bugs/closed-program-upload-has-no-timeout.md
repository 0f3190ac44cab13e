# A guest that only writes to a closed program is never reset

**Found by** the review of users' reports. It remains a known issue.

**Symptom.** A program closes its connection to `forward` before the guest has its whole upload. The guest only writes, so the session never ends, and holds up a drain.

**Cause.** `forward` discards the guest's bytes, and keeps the session for the upload. The gateway has a timeout for this case, but applies it only to a session without a client.

**Attempt that failed.** In commit aa03083d, `forward` reported the discarded bytes in a frame, and the gateway reset a running guest that took no byte for the client timeout. That ended the session of the report. It also broke `scenarios.TestForwardDeliversAClosedUploadToASlowGuest`: a guest that echoes five bytes a second opens its TCP window for none of them, and was reset with 6,316 of 150,000 bytes. To the gateway, that guest looks the same as one that only writes. A complete upload ranks above a timely reset, so the change was reverted.
