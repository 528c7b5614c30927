# An import repeated, refused or lost a line of a tie that the tenant had in part

**Found by** an independent tester (a model), in the review of [another fix](concurrent-imports-repeat-a-line-with-a-level.md). The imports ran in sequence, with the scope `read`, and each input had one fine timestamp.

| The tenant has | The input adds | Result |
| --- | --- | --- |
| A line with an explicit level | 300 lines with alternating levels, and an equal line | 304 of 303 lines; a regression of that fix |
| That line and the 300 | An equal line | Refused; a regression of that fix |
| A line with its detected level | The same text with the level that the identity rules imply | 1 of 2 lines; older |

**Cause.** The identity of a row without a key depends on the other rows of its push: on their number of level changes, and on equal rows with the same origin. The client predicted it from the row alone.

**Fix.** If the tenant has the content of an added row, the client decodes the push of the added rows as the server will. Each row must get the identity of its copy, or an unused one.
If not, it tries one push of all rows by the same test, which stores the second and third inputs. If that fails too, the import stops before the batch, as for the first. No identity has changed.

**Cost.** Up to two decodings of such a tie in the client. The first input needs another tenant, or `--no-verify`, which repeats the line.

**Left.** Without the scope `read`, the client sees no copy. A filtered export then repeats the lines with an explicit level of a tie with over 256 changes, which it did not before that fix,
and the third input loses its line if it lacks the stored one. That fix stays, since the same imports repeated such a line in a tie of any size before it.

**Tests.** `TestImportOfAGrownTieWithLevelsStoresEachLineOnceOrNothing`. `TestImportedEntriesWithTheDetectedAndTheImpliedLevelHaveDifferentIdentities` is expected to fail.
