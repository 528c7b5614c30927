# Imports repeated, reordered or omitted lines that the tenant had

**Found by** three independent testers (models), on the operator's tools and on the clients. The verification reported each repetition, but only after the lines were stored.
A fourth tester found the omission by reading.

| Input | Cause | Now |
| --- | --- | --- |
| A repeated import of whole milliseconds of a fine clock, after a 503. With `--no-verify` and one lost disk, 1 of 100 lines remained, and the exit status was 0 | The import omitted what a query showed, which includes a failed push on one replica | Resent |
| Lines with one fine timestamp and different levels, exported with and without a filter | All took the origin of the first one | In a tie, the level is only in the occurrence |
| The same with over 960 KiB at one timestamp | The key has the index of the part | Resent |
| Fine timestamps that were pushed with an `Idempotency-Key` | Their origin is a hash of that push, which no export has | Resent |
| `--no-verify` over a million lines that an agent has sent | The budget of the query grew only with verified lines | It grows with the input |
| Equal timestamps, a filtered export first | They are ordered by their first arrival, so no push can precede a stored line | The import stops before that batch |
| The tenant has only some of several equal lines, with another identity | The others have no identity that is known to be free | The import stops before that batch |

**Fix.** No row is omitted. A query returns the origin, the occurrence and the stored metadata of the tenant's copies, and the import pushes such a row with those.
Storage takes it for a resend, and the 204 proves that a quorum has it. The exemption from an earlier expiry keeps such an origin, which already includes it.

**A first attempt, 6d4162b4, was reverted.** It omitted all stored lines of fine clocks, which lost 100 of 100 lines in the first case. It also gave all parts of a timestamp one origin, so lines that are equal
only after the server truncates their metadata collided: 473 of 1,200 were stored. The parts now keep their keys, and their boundaries do not depend on the tenant's lines.

**Cost.** One more query for each batch of an export of version 2, whose failure stops the import. A parameter of log queries, and a reserved metadata name of `/import/push`.
An import into a tenant with too many other lines needs `--no-verify`; it said "not verified" before. So does one that repeats a timestamp of which an earlier line was rejected or truncated, unless `--from-row` skips it.

**Left.** Without the scope `read`, the third, fourth, sixth and seventh inputs behave as before.

**Tests.** `TestImportResendsTheLinesThatAQueryShows`, `TestImportStoresNoLineAgainThatHasAnotherIdentity`, `TestImportFailsBeforeItReordersOrRepeatsLines`,
`TestIdentityOfAnImportedEntryIsIndependentOfTheLevelsInItsTie`, `TestSearchForStoredLinesReadsMoreLinesForALargerInput` and `TestExemptionFromAnExpiryKeepsAStoredIdentity`.
`TestImportWithoutTheScopeReadStoresNoLineAgain` is expected to fail.
