# A test of the benchmark depended on the duration of its load

**Found by** a developer (a model), who ran all tests with delayed `fsync` calls and socket writes.

**How it showed.** `TestRunFailsForEachDefect/failed_searches` expected one failed search of a kind, and got two.

**Cause.** Searches are sent until the last push returns. A load that took 0.2 s longer than planned sent another.

**Fix.** The test requires at least one failure, no success, and the same count in the error and in the table.

**Tests.** That test, with the delays.
