# `/detected_fields` had a wrong name and wrong types

An independent tester (a model), following leads, got the field `app` for `{app="shop"} | json | drop app`, which a filter finds only as
`app_extracted`. The values `0` and `250ms`, or `512` and `2KB`, had the type `string`.

**Cause.** Collisions were tested against the labels after the pipeline, whereas a parser tests the stored ones. Each value had only one type.

**Fix.** The query also returns the names of the stored labels that its stages removed. A field keeps the set of types that all its values have.

**Cost.** None for other queries. **Test.** `TestDetectedFieldsHaveTheNamesAndTypesThatAFilterAccepts`.

**Colliding names.** A second tester found two remainders: the name was wrong if a stage had removed metadata that was itself renamed, and a line with `app` and `app_extracted`
counted both values. The endpoint had its own copy of the rule for collisions. It now uses the loader and the parser of a query.
**Test.** `TestDetectedFieldsWithCollidingNamesAreThoseOfTheParser`, which failed without the fix.
