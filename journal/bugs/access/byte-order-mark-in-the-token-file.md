# A byte order mark became part of the operator token

**Found by** an independent tester (a model), on public reports.

**How it showed.** The token of a file that was saved as UTF-8 with a mark got 401, without a warning.

**Cause.** Only white space was trimmed. The client trimmed nothing, so `$(cat FILE)` of a file with CRLF was no valid header.

**Fix.** Node and client remove both. A file with a control character within its token, such as UTF-16 or two lines, is refused with the cause.

**Test.** `TestOperatorTokenFileIsReadAsEditorsSaveIt`.
