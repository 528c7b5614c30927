# An OIDC token of a deleted tenant read the next owner's lines

**Found by** an independent tester (a model), with a mock provider.

**How it showed.** A token whose `iat` followed `admin tenant delete` was accepted after `admin tenant resume`.

**Cause.** The claim was compared with the time of the deletion. The provider issues tokens until its users are removed, which the guide asks for only
before the resumption. An `iat` in the future was not refused either, nor an `nbf` that is a string.

**Fix.** `iat` must follow the resumption, and may be at most a minute ahead of the cluster's clock. A provider whose clock is ahead still
shifts the boundary by that much.

**Tests.** `TestDeletedTenantIsRefusedUntilItIsErasedAndResumed`, `TestBadTokensAreRefusedWithTheirCause`.
