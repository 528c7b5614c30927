# A secret lost a quote at its end

**Found by** an independent tester (a model), on the fixes of clocks and settings.

**How it showed.** A node with a secret that ends in an apostrophe exited with `SignatureDoesNotMatch`. `7bdbd10` started.

**Cause.** The [new parser](secret-cut-at-comment-character.md) trimmed every quote from both ends.

**Fix.** It removes one matching pair.

**Tests.** `TestSecretKeepsCommentCharacters`.
