# A soak had a stall, a late compaction and rising memory

**Found by** `-soak DIR -run Soak -duration 72m -seed 41` at f098139, on four cores beside other work. It had 101,162 sessions, 7,855 migrations and 1,624 faults, and **fails** two checks.

- One of 13,261 stalls lasted 2.3 s. It was a download whose guest had backed off twice. The recorder's timers were at most 75 ms late. No other rule was broken.
- The store once grew for 258 s, against a limit of 200 s. [An earlier soak](../independent-check.md) had 245 s.

Descriptors and goroutines were flat, and tombstones expired. From the second to the sixth window, resident memory rose from 99 to 107 MB on the control node, from 81 to 95 MB on the gateway and from 58 to 64 MB on the host. That passes the check, but does not level off. The records of 318 gateways, which last 13 hours, may explain a part. There is no heap profile.

**None of the three was traced.**
