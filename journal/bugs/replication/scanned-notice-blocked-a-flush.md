# A notice from a scan of the bucket blocked a flush

**Found by** a developer (a model), by repeating the end-to-end tests: five times in 11 minutes of six loops of `TestDataOfTheFourthReleaseOpensWhole`, `/admin/flush` did not
answer within a minute. The erasure of deleted lines timed out too.

**Cause.** After two replicas have lost their disks, each stores a notice for every unpublished level-0 object in the bucket. Such a notice does not say which
records it covers. If a peer had just uploaded the object, the replica then had that notice's ID, and never fetched the peer's complete version. It kept
the record, but did not flush it, since the peer's summary listed it as covered. The record stayed until the object's publication. No line was at risk.
Nodes now flush at their start for the sake of deletions, which made the race likely.

**Fix.** A peer's coverage defers a flush only while the replica lacks one of that peer's notices. Otherwise it flushes the record again, and the publication omits the copy.
The catch-up already had this rule.

**Test.** `TestFlushFinishesIfAScanOfTheBucketFindsTheObjectBeforeItsNotice`, which failed without the fix.
