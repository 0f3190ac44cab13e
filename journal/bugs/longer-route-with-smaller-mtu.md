# A longer route with a smaller MTU stalled downloads

**Found by** the independent test of streams. With 50 ms more delay and an MTU of 1,400, downloads got no byte for 52 s.

**Cause.** A longer route counts as congestion until the path's minimum round trip has caught up. The agent asked a congested gateway for no MTU check, and for a guest's segments that request is the only trigger.

**Fix.** The agent asks regardless of congestion. The gateway already limits a congested path to one check a second.

**Cost.** Up to 20 small requests and one padded probe a second on a congested, lossy path.

**Test.** `datapath.TestCongestedGatewayGetsMTUChecks`.
