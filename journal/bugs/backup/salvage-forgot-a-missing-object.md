# A salvage forgot a missing object of an outdated manifest

**Found by** an independent tester (a model), reviewing the fixes of the storage.

**How it showed.** A copy in key order lacked a listed object. The salvage named nothing, and a search answered 200 with 10 of 110
lines.

**Cause.** An earlier fix rebuilt each manifest that was older than its marker, and a rebuild lists only stored objects. A corrupt
object failed that rebuild with only a warning.

**Fix.** The salvage accepts the outdated root, or an empty one, as the current version, and adopts the unlisted objects as for any
other manifest.

**Cost.** If the copy lacks a page of the outdated root, the tenant gets 503 until `rebuild`. An object that a compaction replaced
during the copy must be abandoned.

**Tests.** `TestOutdatedRootOfACopyKeepsItsMissingObjectListed`, `TestCorruptObjectOfACopyWithoutARootIsUnresolved`.
