# Request heads exceeded the memory limit before authentication

**Found by** an independent tester (a model), on stress.

**How it showed.** 1,500 connections without a token, each with an unfinished head of 1 MB, took a node of 256 MiB to 978 MiB.

**Cause.** net/http reads a head of up to 1 MiB before any handler runs, and the limit on connections assumed 128 KiB.

**Fix.** The bytes that no handler has consumed count against 1/32 of the memory limit. Beyond it, the connections with the oldest large
heads are closed. Once a request runs, its head counts toward the limit on requests. The limit on one head is unchanged.

**Test.** `TestUnfinishedHeadsStayWithinTheirBudget` and `TestLargeHeadCountsAsSeveralRequests` in `internal/httpserver`.

**Cost.** A client that sends a large head slowly can be disconnected while others do the same.
