# The documented rsyslog action and Telegraf output exceeded the limit of a body

**Found by** an independent tester (a model), on clients.

**Cause.** Both batch long lines to over 40 MiB. On 413, rsyslog discards the batch (89 of 601 lines were stored), and Telegraf resends it forever. Neither divides it, and no response makes them.

**Fix.** The documented queue has `queue.dequeueBatchSize="32"`, and the output `metric_batch_size = 30`.

**Failed attempt.** `maxbytes="8m"` avoided the 413, but a reviewer (a model) found that rsyslog then kept 582 of 1,000 messages after a 429. It seems not to resend a request that `maxbytes`
has split from a batch.

**Test.** The integration tests use the action. The two scripts of the finder were copied with these settings in place of the former documented ones, and pass.
