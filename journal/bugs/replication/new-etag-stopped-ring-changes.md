# A new ETag stopped all ring changes

**Found by** an independent tester (a model), on assumptions about outside services.

**How it showed.** The ring got a new ETag with the same content, as after a copy in place under SSE-KMS. Each of the controller's PUTs
then got 412, and a fourth node never joined.

**Cause.** A node discarded a read whose version it already had, and so kept the old ETag.

**Fix.** It takes the ETag of such a read. Contents are compared by a hash of their bytes, never by ETag.

**Test.** `TestRingChangesAfterItsObjectGetsANewETag`.

**Cost.** None.
