# A starting zone fails queries of the other zones (open)

**Found by** an independent tester (a model), on large clusters. While a zone of a 45-node cluster started, ready nodes of the other zones answered 5 to 6% of the queries with 503, for about 0.7 s.
No answer was wrong. `b4d8a7ee` has it too. 24 nodes with continuous queries showed none.

**Cause.** A starting node accepts connections and refuses every method, so it counts as healthy. Only an unreachable worker costs a query no attempt, and three starting ones use up all.

**Lead.** Give that refusal an error of its own, and exclude the node as an unreachable one. It was not attempted.

**Test.** `TestSearchOutlastsAnyNumberOfStartingWorkers` is expected to fail.
