# A coordinator decoded all large replies at once

**Found by** a developer (a model), while checking queries over streams with many labels.

**How it showed.** A `/series` query over 240,000 streams with 60 labels each ended with the right 400, but took its coordinator
to 331 MiB at `--memory-limit 256MiB`.

**Cause.** The reply of each task was decoded on arrival, and then waited for its turn to be collected. Each can be as large as
a whole result, and only the collected result is reserved.

**Fix.** After its first 4 MiB of replies, a scatter keeps them compressed, and decodes each when it collects it.

**Test.** `TestLargeRepliesAreDecodedOneAtATime` in `internal/query/plan`.

**Cost.** Such replies are decoded on one core. The compressed replies that wait are still not reserved.
