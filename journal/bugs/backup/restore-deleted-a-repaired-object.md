# A corrupt level-0 object that was copied again after a restore was deleted

**Found by** an independent tester (a model), on the fix that defers corrupt sections. No release has the bug.

**How it showed.** `admin restore` named a corrupt object, and the operator copied it again. The tenant still got 503, and the nodes
deleted the intact object unpublished.

**Cause.** The restore had copied the corrupt bytes to a deferred key, which no backup has, and listed the object in its ledger.

**Fix.** A level-0 object is kept while it has a corrupt deferred section. When the publication of such a section fails, it is copied
from the object again if that is intact.

**Test.** `TestCorruptObjectOfACopyCanBeCopiedAgain` in `internal/storage/compactor`.

**Cost.** A collection that finds published level-0 objects makes one more listing, and reads their deferred sections.
