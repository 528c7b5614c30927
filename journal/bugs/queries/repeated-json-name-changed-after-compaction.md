# A label that `json` extracts from two paths changed its value after a compaction

**Found by** an independent tester (a model), on answers.

**How it showed.** `json user="users[0]", user="caller"` gave the second path's value on shredded blocks.

**Cause.** The parser of shapes trusts each label that a line's prefix yields, since the first value of a name wins. Paths are tried in the order of the query, not of the line.

**Fix.** A stage with a repeated name runs on rows, which is slower for such queries only. `app` beside `app_extracted` is safe, since columns hold no name with that suffix.

**Test.** `TestFirstPathOfANameWinsOnColumns`.
