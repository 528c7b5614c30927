# A killed Collector repeats its backlog

**Found by** an independent tester (a model), on clients and connectors.

**How it showed.** While the node was down, the documented OpenTelemetry Collector was killed and restarted. 100,000 of 150,000
lines were stored twice. The manual promised each line once.

**Cause.** Inferred from the count, which is the size of the Collector's queue: a full queue blocks the reader before it saves its
offset, and lines that are read again get new timestamps.

**Fix.** None is possible in the server, for which these are different entries. The manual states the limit, under the known issue
of repetitions that cannot be told from resends.

**Tests.** The expected failures of that issue, in `internal/push/undecidable_identity_test.go`.
