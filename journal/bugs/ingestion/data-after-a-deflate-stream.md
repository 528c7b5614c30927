# Data after a deflate stream was dropped with a success status

**Found by** an independent tester (a model), on the clients.

**How it showed.** A body of two concatenated zlib or deflate streams got 204, and only the first was stored.

**Cause.** Those readers end with the first stream, and nothing checked that the body had ended too.

**Fix.** Remaining bytes give 400, for every stream encoding. gzip, lz4 and framed snappy did not have the fault.

**Test.** `TestSecondCompressedStreamIsDecodedOrRefused`.
