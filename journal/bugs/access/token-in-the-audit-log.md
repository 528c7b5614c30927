# `token revoke` with a token instead of its ID wrote it to the logs

**Found by** an independent tester (a model), on access control.

**How it showed.** The command got 404. The valid token was in the response, the node's log and, for good, the audit log.

**Cause.** Only the command's own error was redacted.

**Fix.** The revocation accepts a token, and the command sends only its ID. Tokens are redacted in every error response, log line and
audit entry, and in the description of a token. The token of the operator's file is redacted in an audit entry's URL.

**Cost.** A search for the tokens' prefix in each error and log line.

**Tests.** `TestMisplacedTokenIsInNoResponseLogOrAuditEntry`.
