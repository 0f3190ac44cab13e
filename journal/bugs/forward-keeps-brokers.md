# A running `forward` kept the previous brokers

**Found by** the independent test of upgrades.

**How it showed.** After the brokers' move and a new login, `forward` failed with `ingress_unavailable`.

**Cause.** It replaced its client only for another CA.

**Fix.** It also does for other brokers, with the same check that the cluster is the same.

**Test.** `commands.TestForwardFollowsTheBrokersOfItsFile`.
