# An import and an agent both stored a line with an explicit level

**Found by** an independent tester (a model), in the review of [another fix](import-identities-depended-on-the-filter.md). Lines with distinct nanosecond timestamps had
`detected_level=error` and a text that implies no level. 200 of 100 were stored if the agent followed the import, or if the import lacked the scope `read`.

**Cause.** That fix moved the level of every imported entry from the origin to the occurrence. An agent's entry has it in the origin.

**Fix.** A keyless entry that is alone at its timestamp keeps the agent's identity. A tie has the level in the occurrence, since origins would reorder it.

**Cost.** Without the scope `read`, such a line was stored twice if one export had it alone and another in a tie. So it was with that scope, if the two imports ran at once.
[A later fix](concurrent-imports-repeat-a-line-with-a-level.md) gives ties the agent's identities too.

**Test.** `TestImportedEntryWithADistinctFineTimestampHasTheIdentityOfAnAgentsEntry`.
