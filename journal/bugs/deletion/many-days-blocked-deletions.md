# A push of thousands of days delayed other tenants' deletions

**Found by** an independent tester (a model), on leads from the code. With 50 ms of bucket latency, a request was `received` after 100 s.

**Cause.** The deleted line shared a level-0 object with the push, whose publication uploaded one object for each day in sequence.

**Fix.** After its first 64 objects, a merge uploads small ones 64 at a time. A tenant without a level-0 section in its deleted time range waits for no publication.

**Remains.** A deletion of unpublished lines still waits for the publication of all level-0 objects.

**Cost.** Up to 1 MiB more memory for such a merge.

**Test.** `TestPublicationOfManySparseDaysUploadsConcurrently`.
