# A panic in a flush or a merge would have ended each replica in turn

**Found by** a reviewer (a model), by reading. No input that causes such a panic is known.

**How it showed.** With an injected panic in the decoding of one record, the process ended. The record stays in the WAL of
three replicas, so each would have repeated the flush and ended too, also after a restart.

**Cause.** The quarantine of undecodable records handled only errors. Merges and probes, which also run as RPC handlers, had no
recovery, and a panic on a goroutine of `parallel.Runner` could not be recovered by its caller.

**Fix.** A panic in a flush is an error, so the record is quarantined and the others are flushed. A panic in a merge, a probe
or a verification fails that job. `parallel.Runner` continues a task's panic on the calling goroutine. A panic in the ring or
replica protocol still ends the node on purpose: it holds shared state, and does not depend on a tenant's data.

**Tests.** `TestRecordThatCausesAPanicIsQuarantined` and `TestPanicInAMergeFailsOnlyThatMerge`.

**Cost.** None.
