# A published client's timeout comes a tenth late

**Found by** the independent test of the core, in one run: a download's guest had no reset 640 s after its client had vanished, with a timeout of 600 s.

**Cause, from reading.** `measureSilence` subtracts the keepalive time, so the reset is due after about 660 s.

**Not attempted,** and without a test.
