# Exclude hid the lines of other patterns

**Found by** an independent tester (a model), on the web page.

**Cause.** A placeholder stands for one word when lines are grouped, but for any text in `!>`. So excluding `processing order <_>` also hid its errors. A filter also ignored the level of its row.

**Fix.** `/patterns` returns a `regexp` with one word for each placeholder, and the page filters by that. Only the server knows whether the last placeholder stands for a long rest. A pattern has one row, which names all its levels.

**Test.** "Exclude and Show affect only the lines of their row", in `web_selection.test.js`.
