# A round dropped entries as copies of a damaged object

**Found by** an independent tester (a model), on storage.

**How it showed.** An object of a large tenant disappeared from the bucket. The client sent its 10,000 lines again and got
204, and the operator then abandoned the object. The count was about 5,100.

**Cause.** The probe of a round asked the node that had built an object for stored copies, and that node answered from its
disk cache. A hit counted as proof that the bucket has the entry. A probe of the bucket had a smaller gap of the same kind:
it read only the frames of the copies, but damage in any other frame also gets the whole object abandoned.

**Fix.** The builders only name the objects that have a candidate. The merge reads the candidates from the bucket. Before it
drops the first copy of an object, it verifies every checksum of that object in the bucket. If that fails, a round keeps the
entries in an unchecked object, and compaction fails until the object is restored or abandoned. No other writer reads a
cache: flushes read the WAL, and merges, joins and rechecks read the bucket.

**Test.** `TestT10RoundKeepsEntriesWhoseStoredCopiesAreInADamagedObject` in `internal/storage/compactor`.

**Cost.** A merge that finds resent entries reads each object with a copy once in full. Merges without copies read nothing
more. The reply of the probe's RPC has changed.
