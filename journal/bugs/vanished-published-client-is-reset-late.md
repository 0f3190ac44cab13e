# The guest of a vanished published client is reset up to a tenth of the client timeout late

**Found by** the review of the documented issues, which proposed to count from the client's last ACK.

**Why that is no fix.** An idle client answers only keepalives, a tenth of the timeout apart. If its last answer came at time 0, an outage that begins at once and one that begins just before the next keepalive give the gateway the same observations. A reset at the timeout from 0 would end the second session after nine tenths of the promised time. Open sessions come before timely resets, so the gateway assumes the later start.

More keepalives would narrow the error and never remove it. It is listed as a limit.
