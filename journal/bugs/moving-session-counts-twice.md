# A moving session counts twice toward `--max-sessions`

**Found by** reading. It is open. The successor counts a session from its store, and the source until the commit is acknowledged and the client has left, which takes up to 3 s.

The two gateways report to the arbiter independently, so their changes arrive in either order. None of these options was built.

| Option | Flaw |
| --- | --- |
| The source stops counting at the commit. | Its report can overtake the successor's, which waits for a call in progress. The arbiter then grants a session beyond the limit, which is worse than a refusal that the client repeats. |
| Both report the IDs of moving sessions. | The successor's report can precede the source's, unless each freeze waits for the arbiter. |
| Each reports its total departures to, and arrivals from, each peer. | This is exact in any order. It needs that state for each limited tenant and pair of gateways, also without sessions, and a flag in the registration, because a peer of 0.2.0 would leave a lasting error. It is the one to build. |
