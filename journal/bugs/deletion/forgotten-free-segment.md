# A free WAL file was forgotten after a failed rename

**Found by** an independent tester (a model), on disk faults. After one `EIO`, a request was `processed` with its line in a `.free` file.

**Cause.** An erasure truncated only the free files in a list, which a failed rename or truncation made wrong.

**Fix.** An erasure truncates every older free file in the directory.

**Cost.** None.

**Test.** `TestEraseRemovesFileWhoseRenameFailed`.
