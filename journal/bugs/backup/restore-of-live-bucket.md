# `admin restore` and `admin rebind` took over the bucket of a running cluster

**Found by** an independent tester (a model), on the operator's tools.

**Symptom.** The original bucket was named through a second endpoint, and the nodes' endpoint did not answer the operator's
machine. `admin restore` replaced the ring and the identity without `--force`. `admin rebind` had no check at all.

**Cause.** "Not provably the same bucket" counted as "a copy", also when every probe had failed.

**Fix.** The comparison has three results, and only a proven copy needs no `--force`. Both commands also watch the controller's
lease, and refuse a bucket in which it changes.

**Tests.** `TestBucketIsNoCopyIfItsListedEndpointFails`, `TestMissingIdentityNeedsRebind`.

**Cost.** Without `--force`, a restore takes 5 s longer and a rebind 15 s. A copy with the original's bucket name needs `--force`
if the original's endpoint is gone.
