# A rebuild returned expired lines

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** A shorter retention, `admin compact`, and the former retention left 5 lines. `admin rebuild` within `--deletion-delay` made
them 105.

**Cause.** A rebuild copies every stored object that the manifest does not list, also those that await their deletion.

**Fix.** If the root and all pages are intact, the copies omit the entries that the root [records as expired](restore-returns-expired-lines.md).

**What remains (open).** A lost root has lost that record. With an outdated root or a lost page, an unlisted object may be live, and have lines
that an expiry had not yet removed and the longer retention keeps. Nothing tells it from a replaced one, so the rebuild keeps all lines, and
says so before `--confirm`.

**Test.** `TestRebuildReturnsNoExpiredEntry` in `internal/storage/compactor`. Its case with a lost root is expected to fail.

**Cost.** A rebuild reads the manifest's pages once more, and encodes the objects with expired lines again.
