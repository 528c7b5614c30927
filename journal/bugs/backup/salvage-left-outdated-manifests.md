# A salvage left each active tenant at 503 without naming it

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** A tool copied a running cluster's bucket in key order, so `versions/` was newer than `manifests/`. The salvage exited with 0 and no
message, and the tenant got 503 until `admin rebuild`.

**Cause.** The salvage dropped the errors of damaged manifests, and never examined a tenant that had only a marker.

**Fix.** It rebuilds a manifest that is missing or older than its marker, and names every other damaged one.

**Cost.** It copies all objects of such a tenant once. As for a tenant without a manifest, nothing shows whether the copy lacks some.

**Test.** `TestCopyInKeyOrderKeepsEveryEntry` and `TestCorruptManifestOfACopyIsNamed`.
