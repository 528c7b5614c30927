# A count that planned again omitted all stored objects

**Found by** two independent testers (models), on answers and on storage.

**How it showed.** After one slow reply of the bucket, a count answered 200 with 0 of 5,200 lines. A publication had taken its range past 512 objects meanwhile.

**Cause.** The tracker kept `Request.ListObjects`, which omits the objects that roll-ups can replace. Only the caller of the first listing adds their totals.

**Fix.** The tracker clears it after the first snapshot. A replan that finds more objects than fit in memory now divides its scope, as a first listing does, instead of answering 400.

**Test.** `TestResultsAreExactAcrossReplansAndThresholds` lowers both thresholds to a few objects, and publishes under each query.
