# Exclude hid the lines of other patterns

**Found by** an independent tester (a model), on the web page.

**Cause.** A placeholder stands for one word when lines are grouped, but for any text in `!>`. So excluding `processing order <_>` also hid its errors. A filter also ignored the level of its row.

**Fix.** `/patterns` returns a `regexp` with one word for each placeholder, and the page filters by that. Only the server knows whether the last placeholder stands for a long rest. A pattern has one row, which names all its levels.

**Test.** "Exclude and Show affect only the lines of their row", in `web_selection.test.js`.

## Two remainders

**Found by** an independent tester (a model), on clients, after the fix above.

- Excluding `payment status=<_>` also hid the row `payment status=ERROR`. Each level has its own patterns, but a line filter has no level, and a placeholder matches any word.
  Patterns now share a row, with all their texts and levels, if the expression of one matches the text of the other. Two patterns that only overlap in part, such as
  `a <_> c` and `a b <_>` of different levels, still have a row each.
- After `| drop pod` or `| keep app`, the appended `!~` became a matcher of that stage, and excluded nothing. The filter now precedes such a stage.

**Tests.** "a pattern shares its row with the patterns whose lines it matches" and "Exclude filters lines after drop and keep". Both failed without the fix.

A second tester found that one line of a single word of over 1,024 bytes then merged all rows, since its expression matched any text. Its Exclude had always hidden every line.
That expression now requires a long word, or a long run of delimiters (`TestRegexpOfALongWordMatchesNoOrdinaryLine`, which failed without the fix).

A third tester found the same after any header, such as a timestamp. The cause of both was that a pattern ended after 1,024 bytes of its line, with a placeholder for any text.
Now the length of a word never ends a pattern: a long word is one placeholder, like a word with a digit. A run of 128 delimiters ends it as a line break does.
**Cost.** The first 48 words of a sampled line are scanned whatever their length. **Test.** `TestRegexpSelectsItsOwnLinesAndNoLineOfAnUnrelatedPattern`, which failed without the fix.

A fourth tester found a regression of that fix: a line of 132 `=` had the pattern `<_>`, so its Exclude hid every line of one word. A long delimiter shared its expression with a line break.
Now its first 128 bytes stay in the pattern. **Test.** `TestRegexpOfALongDelimiterMatchesNoLineWithoutIt`, which failed without the fix.

## During an upgrade

**Found by** an independent tester (a model), on clients. If a node of the previous release answered the new page, the patterns had no `regexp`. They shared one row, whose Exclude hid every line.
The page now shows an error instead. **Test.** "patterns without a regexp, from the previous release, give an error instead of a table", which failed without the fix.

## Open: patterns that overlap in part

The same tester showed that excluding `<_> /health status=<_>` hides the lines `GET /health status=ERROR` of the row `GET <_> status=ERROR`. No fix was implemented. Joining the rows
word by word would also join patterns that share no line, such as `<_> done` and `GET <_>`. Evidence of a shared line needs the sampled lines, which the server does not keep, or a query for each pair.
`TestWebPage` has the expected failure.
