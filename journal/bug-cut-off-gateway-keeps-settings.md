# A gateway without the control plane admits by its old settings

**Found by** the independent test of the clients. **Open.**

**Symptom.** After a partition, a gateway left the DNS answers, but opened published sessions for 20 s. Those included sessions that an `unpublish`, a narrower `--allow` or a `backend remove` had forbidden meanwhile.

**Cause.** A published port checks only the feed's lag, whose limit is 20 s. The limit of 3 s is the brokers'.

**Not attempted.** With a limit of 3 s, every pause of the control plane of that length would refuse all published clients of the fleet, and the commands would still succeed before they take effect. They would have to wait for each gateway, as `gateway drain` does.

**Test.** `cut_off_gateway_keeps_settings.py` in `test/knownbugs`.
