# A secret was cut at `#` or `;`

**Found by** an independent tester (a model), on assumptions about outside services.

**How it showed.** The node exited with 403.

**Cause.** The S3 library's reader of credentials files takes both for the start of a comment anywhere.

**Fix.** Static keys are read with the same INI library, but a comment needs a preceding space. Profiles without static keys still
go to the S3 library.

**Tests.** `TestSecretKeepsCommentCharacters`.

**Follow-up.** An independent tester (a model), on this fix, found that a comment after a tab became part of the secret. Any white
space now starts one.
