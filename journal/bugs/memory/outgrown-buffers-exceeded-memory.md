# Publishing beside two `| json` queries exceeded the memory limit

**Found by** an independent tester (a model), with heap profiles of a node under mixed load.

**How it showed.** A node of 256 MiB published 160,000 streams of 14 unique labels, while two clients ran `| json` over a line with
120,000 nested keys. It reached 312 and 324 MiB, with less than 70 MiB reserved.

**Cause.** The parser's labels and a block's stream keys were slices of one buffer that grew by `append`. Each slice retained the
copy that it was cut from, which took five times the final size. A block with few line bytes and megabytes of keys was also
pooled as a small one, so merges kept its buffers.

**Fix.** The parser's arena continues in a new chunk instead of growing. A block allocates its keys at once, and drops large key
buffers before it is pooled. A summary builds one key at a time.

**Tests.** `TestParserRetainsNoOutgrownBuffers` (66 MB before, at most 20 MiB now) and `TestKeysOfALargeBlockAreBuiltOnceAndNotPooled`.

**Cost.** Blocks with over 1 MiB of keys allocate their buffers for each read.
