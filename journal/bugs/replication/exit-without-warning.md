# An exit during the start neither flushed nor warned

Found by an independent tester (a model), on the operator's tools.

**Symptom.** Nodes crashed, restarted while the bucket was unreachable, and got SIGTERM. They exited with status 0 and no
warning. After their disks were discarded, queries answered 200 with 0 of 100 acknowledged lines.

**Cause.** Only the shutdown of running services logged `acknowledged lines may be lost`. A canceled or failed start and a
second SIGTERM never reached it.

**Fix.** A shutdown that has flushed everything records that in `identity`, and the next start removes the record before its
replicas run. Every other exit logs the warning if the WAL is not empty, also in a process without the ingester role. A stop
that leaves a replica without a marker logs that too.

**Test.** `TestEveryExitWithUnflushedRecordsWarns`.

**Cost.** A new key in `identity`. The warning can be needless: after a crash, and for a directory that an earlier release
wrote, a canceled start cannot tell that the WAL's records are flushed.
