# A replaced node gave a deleted tenant's lines to the next owner

**Found by** an independent tester (a model), on deletion.

**How it showed.** Lines had timestamps 5 minutes ahead. A node was killed and replaced, the tenant was deleted and resumed, and the
node returned. The next owner read all 24 lines.

**Cause.** The resume ended the deletion's range at the time of the resume, but timestamps may be 10 minutes ahead.

**Fix.** The resume ends the request at its creation, and adds a deletion by arrival for later timestamps. That is the mechanism of
expiries, so the previous release applies it too, and distributors exempt the next owner's pushes without a clock.

**Cost.** Counts of a reused ID scan the lines with timestamps up to 15 minutes after the resume.

**Tests.** `TestDeletedTenantIsRefusedUntilItIsErasedAndResumed`, `TestNextOwnerGetsEachOfItsLinesOnce`.
