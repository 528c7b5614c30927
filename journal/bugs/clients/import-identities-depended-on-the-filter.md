# Imports repeated lines after an export with another filter, or a push with a key

**Found by** two independent testers (models), on the operator's tools and on the clients. The verification reported each case, but only
after the lines were stored.

| Input | Cause | Fix |
| --- | --- | --- |
| Lines with one fine timestamp and different levels, exported with and without a filter | All took the origin of the first one | The level is only in the occurrence |
| The same with over 960 KiB at one timestamp | The key had the index of the part | All parts have one key. A row tells how many equal rows the earlier parts had |
| Fine timestamps that were pushed with an `Idempotency-Key` | Their origin is a hash of that push, which no export has | The import queries the lines of fine clocks first, and omits the stored ones. It compares the names of the metadata too |

**Cost.** One more query for each batch with a fine timestamp, also with `--no-verify`. A line whose agent set a level that Ringlog does not detect is
now recognized only by that query. The identities of version 2, which is unreleased, have changed.

**Remains.** Lines with equal timestamps are ordered by their first arrival, so those of a filtered export precede the others of a later
complete one. No push can precede a stored line, and a refusal would only leave lines missing. The import stores each once, and fails with that cause.

By reading, over 960 KiB at one timestamp can still repeat equal lines that differ only in their level or in the names of their metadata, if a filter separates
them. The count is coarser than the server's comparison, since a finer one could lose a line.

**Test.** `TestImportsOfLinesThatTheTenantHas`, which expects the failure of the order.
