# `token revoke` on the former bucket reported success

**Found by** an independent tester (a model), on the fixes of moves.

**How it showed.** After a move, `admin token revoke --bucket OLD_URL` printed "Revoked", and the moved cluster kept accepting the token.

**Cause.** Only a node read [the marker of a move](old-bucket-url-after-move.md).

**Fix.** Each settings command with `--bucket` reads the marker first, and fails with the new URL. A missing or corrupt identity does not
stop it. A former bucket that could not be marked still accepts the commands, as it accepts nodes.

**Test.** `TestCommandsRefuseTheFormerBucketAfterAMove` in `cmd/ringlog`.

**Cost.** Two more GETs for each such command.
