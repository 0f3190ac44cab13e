# A successor that is cut off from the VM's host keeps its client until the failover has expired

**Found by** the review of the failover's design.

**Cause.** After it had read the record, the successor repeated its commit for 30 s, and the client waited with it.

**Fix.** The commit continues in the background, and the client is released once the host counts as silent. If the commit was lost, another gateway takes the session. If it is granted later, that gateway redirects the client.

**Left.** If the agent has granted the commit and only its answer is lost, the fence names a live gateway, and no other may take the session. That needs a way for the successor to learn the grant through another gateway, which was not tried. `TestKnownBugSuccessorWithoutTheAgentsAnswerResetsTheSession` shows it.

**Test.** `TestSuccessorWithoutTheAgentsDecisionReleasesItsClient`.
