# One member's `service list` blocked the brokers for every tenant

**Found by** the independent test of tenants and access.

**Symptom.** A member with 64 rules listed one of 1,200 services with 1,024 backends each. Another tenant's dials took 7 to 8 s.

**Cause.** `ListServices` matched every backend of every service against the rules, under the directory's read lock and before the paging. The next write waited for it, and every later reader for that write.

**Fix.** The listing only collects the services under the lock. It matches the rules afterwards, for its page alone, and stops when its caller leaves. `ListVMs` also matches them outside the lock.

**Left.** A listing without pages still takes one core for as long, and the rules are parsed for each name.

**Test.** `controlplane.TestServiceListingMatchesRulesOnlyForItsPage` checks the cost of a page. No Go test observes the lock.
