# Imports repeat lines after an export with another filter, or a push with a key (open)

**Found by** three independent testers (models), on the operator's tools and on the clients. The verification reports each case, but only after the lines are stored.

| Input | Cause | Attempt of 6d4162b4 |
| --- | --- | --- |
| Lines with one fine timestamp and different levels, exported with and without a filter | All take the origin of the first one | The level is only in the occurrence |
| The same with over 960 KiB at one timestamp | The key has the index of the part | All parts have one key. A row tells how many equal rows the earlier parts had |
| Fine timestamps that were pushed with an `Idempotency-Key` | Their origin is a hash of that push, which no export has | The import queries the lines of fine clocks first, and omits the stored ones |
| `--no-verify` over a million lines that an agent has sent | The budget of the query grows only with verified lines | The budget grows with the input |
| Equal timestamps, a filtered export first | They are ordered by their first arrival | None: no push can precede a stored line |

**The attempt was reverted**, since a fourth tester showed that it could lose lines, which is worse:

- A query also shows the lines of a failed push that one replica holds. The repeated import omitted them and succeeded, and after the loss of that disk 0 of 100 lines remained.
- With one origin for all parts of a timestamp, lines that are equal only after the server truncates their metadata collided: 473 of 1,200 were stored.
- Omitted rows moved the boundaries of the parts, so a repeated import of one file stored a line twice.

By reading, the first of these still applies to the rows that `omitAgentEntries` omits: those of a fine clock that fall on a whole millisecond.

**Leads.** The changes for the first and the fourth input were not implicated. An omission is safe only if the server confirms that a quorum holds the line.

**Test.** `TestImportsOfLinesThatTheTenantHas` expects the failures of the first, the third and the last input.
