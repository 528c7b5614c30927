# `admin restore` wrote to a bucket whose endpoints were in the wrong order

**Found by** a developer (a model), with a backup of a bucket on three endpoints.

**How it showed.** With the endpoints reversed in `--bucket`, the command began the restore, changed the settings, and failed with
"object not found". It had written objects to endpoints on which no node looks for them.

**Cause.** Only a node compared the URL with the marker that each endpoint holds.

**Fix.** Every admin command that can write with `--bucket` reads those markers first. `docs/backup.md` says how to copy several endpoints.

**Test.** `TestAdminCommandsRefuseReorderedEndpoints` in `cmd/ringlog`.

**Cost.** One GET for each endpoint and command.
