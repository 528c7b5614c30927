# A client that closed its sending side got 499

**Found by** an independent tester (a model), on clients.

**How it showed.** Pushes from `nc -N` got 499, which agents do not retry.

**Cause.** net/http cancels a request when it reads the end of the connection, and cannot tell a half-closed client from one that has left.

**Fix.** No response has the status 499. It is sent as 503 with `Retry-After`, and remains 499 in the metrics.

**Test.** `TestCanceledRequestGets503AndCountsAs499OnlyAfterAClose` in `internal/api`.

**Cost.** None. A request still stops when its client closes its sending side.
