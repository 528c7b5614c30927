# Each slow reader of a gzip response held a compressor

**Found by** an independent tester (a model), on clients and connectors.

**Symptom.** 85 stalled readers of 8 tenants, beside pushes, took a node of 256 MiB to 244 MiB, against 201 MiB without gzip. No run exceeded
the limit, but the cache was not full.

**Cause.** A response kept its `gzip.Writer` while it waited for the client. No budget counted that memory.

**Fix.** The library's stateless level compresses each chunk into a buffer, and holds no compressor while that is sent.

**Test.** `TestStalledGzipResponsesHoldNoCompressor` and `TestGzipOutputRoundTrip`.

With a first version of the fix, which wrote the gzip framing itself, the same run peaked at 204 MiB.

**Cost.** Matches no longer cross the chunks of 64 KiB, so large responses compress slightly less.
