# Commands exited when one node stopped answering

**Found by** an independent tester (a model), on clients. The tests of the fix found the cases of a cut response and a reused connection.

**How it showed.** With its node paused, `ringlog push` waited two minutes and exited without a retry, although the load balancer had
other nodes. `query` and the dial of `tail` shared the fault, and `admin` never retried.

**Cause.** An attempt had two minutes, and the minute of retries counted from its start. A response was decoded outside the retries,
so one that a proxy cut without an error was final. A retry reused the connection, and so the node.

**Fix.** An attempt ends after a time without progress, and the retry time starts at the first failure. Decoding is part of the
attempt. Commands use HTTP/1.1, and a retry opens a new connection. `admin` retries the requests that may run twice.
A node answers 503, not 400, if the form body of a query is cut or times out.

**Tests.** `TestRequestIsRetriedAfterASilentNode`, `TestTailIsDialedAgainAfterASilentNode`,
`TestCommandsSurviveAConnectionThatIsCutAtAnyByte`, `TestRetryUsesANewConnection`, `TestIncompleteFormBodyIsRetryable`.

**Cost.** A gateway must accept HTTP/1.1. An `admin` request that may take hours still waits for a paused node to resume.
