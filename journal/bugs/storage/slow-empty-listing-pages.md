# A listing with many short pages never finished

**Found by** an independent tester (a model), on assumptions about outside services.

**How it showed.** No node started on a store that needed over 15 s for 1,000 keys, as one with many delete markers may.

**Cause.** One timeout covered all the pages that the library fetched for 1,000 keys, and a retry began at the first.

**Fix.** Each page starts the timeout again.

**Tests.** `TestListingOutlastsManySlowEmptyPages`.
