# Tests of large results met the query timeout under the race detector

**Found by** a developer (a model), in CI.

**How it showed.** `TestMetricQueryHasTheWholeResultLimitInEachState` and `TestOmittedEntriesDoNotCountAsResult` failed in one of three runs with `-race`, in which they took 232 and 253 s.

**Cause.** Probably the default timeout of one minute, a limit on speed in tests that check results and memory, and that share the cores with the rest of the package.

**Fix.** Their cluster has a timeout of 10 minutes.
