# A rebuild returns expired lines (open)

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** A shorter retention, `admin compact`, and the former retention left 5 lines. `admin rebuild` within `--deletion-delay` made
them 105.

**Cause.** A rebuild copies every stored object that the manifest does not list, also those that await their deletion.

**Failed attempt.** If the root and all pages were intact, the copies omitted the entries that the root [records as expired](../backup/restore-returns-expired-lines.md).
Two independent testers (models) of that change set the root back together with its marker, which is a documented reason for a rebuild. It then dropped
live lines that the old record covered. That is worse, so the change was undone.

**Why it stays.** A lost root has lost the record, and one that was set back looks intact. An unlisted object may then be live, and nothing tells it
from a replaced one. So the rebuild keeps all lines, and says so before `--confirm`.

**Tests.** `TestRootThatWasSetBackLosesNoEntryToItsExpiry` in `internal/storage/compactor`. `TestRebuildReturnsNoExpiredEntry` is expected to fail.
