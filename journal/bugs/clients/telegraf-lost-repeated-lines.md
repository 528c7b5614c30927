# Telegraf lost repeated lines with a coarse clock

**Found by** an independent tester (a model), on clients. With the documented `metric_batch_size = 30` and `precision = "1ms"`, 5,220 to 5,340 of 6,000 equal lines were stored.

**Cause.** Successive batches were equal, so they had one content hash. Telegraf cannot send a key for each request.

**Fix.** Its direct HTTP/1 connections count as reliable, like those of rsyslog: a request that repeats an acknowledged one is new. A timeout closes such a connection, and
`"errors":false` prevents other resends after a response. With HTTP/2, the connection outlasts a timeout, so that is excluded. The tester's script then stored all 6,000 lines in three runs.

**Cost.** An uncompressed push of Telegraf without IDs is processed by the node that receives it. The limits of rsyslog apply. Another user of version 6 of that library, or a proxy that does not
name itself, gets a request stored twice if it repeats it on the connection that has acknowledged it. Telegraf was not run with faults.

**Test.** `TestTelegrafHasAReliableConnectionOnlyIfItIsDirectAndHTTP1`, which failed without the fix.
