# An OIDC token without the selector claim read the whole tenant

**Found by** an independent tester (a model), with a mock provider.

**How it showed.** A token with the tenant and the scope `read` listed the streams of all teams. So did one whose selector was nested in another claim.

**Cause.** The absence meant "no restriction", as it does for a stored token, and the guide said so. But an operator chooses the selectors of a stored
token, while a provider omits the claim of an attribute that is not set. A user without a team, or a misspelled `--oidc-claims`, got the widest access.

**Fix.** The claim is required, and `*` permits all streams. Only a token whose one scope is `write` needs none.

**Cost.** A tenant without teams adds one constant claim.

**Tests.** `TestOnlyAnExplicitClaimPermitsAllStreams`.
