# One tenant held a memory class, and others waited for up to a minute

**Found by** an independent tester (a model), on stress.

**How it showed.** Beside four heavy counts, another tenant's search for a fresh line took 16 to 22 s. Beside a steady reader of 150 MB, a
query for 12 MB took 37 s. Beside one idle tail, a large query timed out and blocked a third tenant's.

**Cause.** The protected part of a class gave a tenant at most 1% of the budget, which is less than one scan of published data or an
ordinary result. A tail borrowed from the shared pool for its whole life, so a request for the whole pool was never granted, and
other classes could not borrow while it waited.

**Fix.** A class has an isolated size, which its tenants get together whatever one further tenant holds. What the class lacks for it
is an overdraft on the unused reserves of other classes, and all reservations still stay within the budget. Tails take only such
overdrafts. A restarted query gives up headroom that would make it wait for one reader or for uploads, and a request that uploads
prevent stops no other class from borrowing. Restarting a heavy task would have lost its work at each search, and disconnecting a steady reader would have let two
exports end each other.

**Test.** `TestOrdinaryWorkFitsWhateverOneTenantHolds`, `TestTailDoesNotBlockTheLargestReservation` and
`TestRequestThatASlowUploadPreventsBlocksNoOtherClass` in `internal/memory`; `TestRestartDoesNotWaitForOneReaderOrUpload` in
`internal/query/plan`.

**Cost.** If all reserves are in use at once, a class can wait for a part of its own. A result above the isolated size still waits
for a slow reader.
