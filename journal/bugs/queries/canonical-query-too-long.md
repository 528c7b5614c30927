# A valid query got 400 once it selected data

**Found by** an independent tester on answers and a reviewer, both models.

**How it showed.** A query of 58 KB got `query has 74509 bytes`.

**Cause.** Workers parsed the canonical text, which has more spaces and escapes, under the limit for the client's text.

**Fix.** Workers accept eight times that length, for queries and selectors.

**Tests.** `TestCanonicalTextOfTheLongestQueryIsAccepted`.
