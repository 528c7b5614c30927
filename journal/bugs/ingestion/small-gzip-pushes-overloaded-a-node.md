# Small gzip OTLP pushes overloaded a node

**Found by** an independent tester (a model), on clients.

**How it showed.** 400 pushes a second of 2 KB, within their baselines, got 503 two times in three. Without gzip, all got 200.

**Cause.** Each record copies its resource's attributes, so the push exceeded its estimated size. The second attempt used the largest
limit, which allocated 40 MiB for each push and took the node's one permit for large decodes.

**Fix.** The limit grows fourfold with each attempt. The buffer for decompression starts at the body's own estimate and grows on demand.

**Test.** `TestUnderestimatedPushAllocatesByItsRealSize` in `internal/write/distributor`.

**Cost.** A push that expands far beyond its estimate is partly decoded several times.
