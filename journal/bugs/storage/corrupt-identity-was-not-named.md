# A corrupt identity was not reported as damage

**Found by** an independent tester (a model), on moves of the bucket.

**How it showed.** With a corrupt `cluster/id.json` or `cluster/ca.json`, `/ready` said only that the node waits for the bucket, and
`admin rebind` failed with a bare decoding error.

**Cause.** `/ready` needs no token, so it shows only errors that wrap `document.ErrDamaged`. Those of the decoder did not.

**Fix.** They do now, and name the repair: restore the object, or delete it and run `admin rebind`. An object of a later format gets
neither, since it must not be deleted. A tester of that change followed the advice on a backup, whose nodes then dialed the original, so it now names
`admin restore` for those (`TestRestoreOfACorruptIdentityDoesNotAdviseARebind`).

**Test.** `TestCorruptObjectIsReportedAsDamage` in `internal/bucket/identity`.

**Cost.** None.
