# Patterns of colored lines read `>[<_>[<_>`

**Found by** an independent tester (a model), on clients.

**Cause.** Placeholders split the color codes and swallowed the colored words, and the page took `ESC[<_` for a sequence.

**Fix.** If a pattern has a color code, the page asks again with `decolorize`, and Show and Exclude add that stage. That costs a second request.

**Test.** "patterns of colored lines show their text, and select their lines", in `web_selection.test.js`.
