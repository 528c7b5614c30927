# Patterns merged different messages, and Exclude hid them

**Found by** a reviewer (a model), in Chromium. A flood of one JSON message showed as `"msg":"<_> <_> <_>"`.

**Cause.** One word in five of a line may differ from its pattern, and a structured line has many constant words. So any two messages of one length were merged.

**Fix.** Two adjacent words of a phrase never become placeholders together. The value of `msg`, `message` and similar keys must be equal, until five variants show that one word
is a parameter. Splitting by the frequency of every word was rejected: methods, paths and levels would divide one message into many rows. The page also joins the rows of patterns that overlap in part.
RE2 has no negative lookahead, so subtracting one pattern from another would need an expression for the complement of each word.

**Tests.** `TestMessagesHaveTheirOwnPatternsWhateverSurroundsThem`, `TestWordOfAMessageWithManyValuesIsAParameter`, and `web_selection.test.js`.
