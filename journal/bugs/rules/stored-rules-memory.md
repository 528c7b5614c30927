# Stored rules were outside the memory budget

**Found by** an independent tester (a model), on stress.

**How it showed.** The rules of 152 tenants took an evaluator of 256 MiB to 325 MiB.

**Cause.** The evaluator kept every decoded document, and counted none.

**Fix.** Expressions and templates stay in memory within 1/8 of the budget. Other groups take theirs from the cache or the bucket for each
evaluation. Large documents are read a few at a time.

**Cost.** A group beyond the quota fails in an outage of the bucket once the cache has evicted it.

**The runners.** In the simulated cluster, a group took 11 KB of heap and stacks without alerts, and 25 KB with one alert and two Alertmanagers, including the copies.
Only 8 KiB were counted. Now 24 KiB displace the cache. **Open:** nothing limits the groups once the cache is empty. A limit would have to stop accepted
rules, since a takeover moves tenants to a node after their groups were stored. A refusal of new groups was considered, and is no fix: within a shared quota the first tenants
use up that of the others, and with equal shares each new tenant adds a share while the earlier ones keep their groups.

**Tests.** `TestRulesBeyondTheQuotaRunWithoutStayingInMemory` and `TestGroupsDisplaceTheCacheByTheirMeasuredSize`. `TestGroupsOfAllTenantsStayWithinTheMemoryBudget` is expected to fail.
