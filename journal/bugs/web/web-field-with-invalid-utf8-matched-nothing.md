# Selecting a field with invalid UTF-8 matched nothing

**Found by** an independent tester (a model), on the web page.

**How it showed.** For the line `user=Jos\xe9`, selecting the field `user` gave "Nothing matches".

**Cause.** The API returns an invalid byte as U+FFFD, and the page compared the stored bytes with that character.

**Fix.** For a value with U+FFFD, the page adds a regular expression, in which that character matches an invalid byte.

**Tests.** The browser test "a field with invalid UTF-8 selects its line".

**Cost.** The filter also matches values with other invalid bytes in the same positions, which look the same.
