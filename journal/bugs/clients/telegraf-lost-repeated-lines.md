# Telegraf lost repeated lines with a coarse clock

**Found by** an independent tester (a model), on clients. With the documented `metric_batch_size = 30` and `precision = "1ms"`, 5,220 to 5,340 of 6,000 equal lines were stored.
With Telegraf's default clock, all were.

**Cause.** Successive batches were equal, so they had one content hash. Telegraf cannot send a key for each request.

**A failed fix.** 8b55a949 took a request that repeats an acknowledged one on the same connection for a new one, as for rsyslog. All 6,000 lines were stored. A second tester (a model) then ran
Telegraf with its default clock behind HAProxy and nginx, which pool their connections and by default do not name themselves. After five lost responses, 3,150 of 3,000 lines were stored.
A file that Telegraf read again was stored twice too, and several URLs or the health check still moved equal batches to another connection. So the fix was reverted.

**Why it stays.** Through such a proxy, an equal next batch and the resend after a lost response are the same bytes on the same connection. A narrower fix, only for coarse timestamps,
would choose the repetition instead of the loss for those. It was not built.

**Later fixed** by [keeping both requests](../../decisions/elasticsearch-document-identity.md).
