# One node's file decided a new tenant's retention

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** With 14 days in two files and 14 seconds in the third, the tenant got 14 seconds, and lost its lines.

**Cause.** A value below the default was recorded only by the owner of the settings, from its own file. The other nodes had
already handled theirs.

**Fix.** Each node records such a value as a proposal, of which the longest stays. The owner applies that. Letting the other nodes
lengthen the record after it appears was the alternative, but lines could expire in between.

**Tests.** `TestNewTenantGetsTheLongestRetentionOfAnyFile`.

**Cost.** One more write of the settings for each new value, and the member `proposed_retentions` of format 3.

**Follow-up.** An independent tester (a model), on this fix, found that a section in the owner's file alone still applied. A
proposal now needs the files of two nodes. `TestFileOfOneNodeDoesNotSetTheRetentionOfANewTenant`;
`TestFileSetsTheRetentionOnlyOfATenantWithoutData` got a second node.
