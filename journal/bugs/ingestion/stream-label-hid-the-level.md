# A stream label `detected_level` hid the level from filters

**Found by** an independent tester (a model), on clients.

**How it showed.** With the stream label `detected_level="ERROR"`, `| detected_level="error"` returned nothing, although the entries were stored with that level.

**Cause.** A stream label takes precedence over metadata of its name, so the level was only visible as `detected_level_extracted`.

**Fix.** While that stream label is unchanged, a filter on it also tests the entry's level. `=` and `=~` keep an entry if either matches, and `!=` and `!~` are their
complements. Queries for `"ERROR"` still work.

Replacing the label's value by the level was rejected. Results would then name streams that no selector and no `/series` has, and a
value that is no level would disappear. So results and groups keep the pushed value, with the level in `detected_level_extracted`.

**Test.** `TestLevelFilterMatchesAStreamWithItsOwnSpellingOfTheLevel`, for log and metric queries, on entries and on columns.

**Cost.** A query with a level filter evaluates the entries of such streams one by one, without columns.
