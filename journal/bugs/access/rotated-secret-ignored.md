# A rotated secret was ignored

**Found by** an independent tester (a model), on assumptions about outside services.

**How it showed.** With a new secret for the same access key ID, pushes got 204 and every flush failed until midnight UTC or a
restart.

**Cause.** The AWS signer caches its signing key by the key ID and the date.

**Fix.** The endpoint replaces its signer when the secret changes.

**Tests.** `TestNewSecretOfTheSameKeyApplies`.
