# A cache file was forgotten after a failed unlink

**Found by** an independent tester (a model), on disk faults. After one `EIO`, a request was `processed` with its line in `object-cache/`.

**Cause.** The cache ignored the error, and an erasure deleted only the files that it knew.

**Fix.** An erasure, and the trim after any failed deletion, delete every file of the directory that is not listed. A node that could not open its cache deletes the directory.

**Cost.** One listing of the directory for each erasure.

**Test.** `TestFileWhoseRemovalFailedIsRemovedLater`.
