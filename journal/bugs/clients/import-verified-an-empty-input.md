# `export - | import -` reported success after a failed export

**Found by** an independent tester (a model), on clients.

**Cause.** An input without any row was an import of no lines, whose count matched.

**Fix.** It is an error. An export of no lines has two rows.

**Test.** `TestImportReportsInvalidInputAndMissingLines`, whose empty input now expects the error.
