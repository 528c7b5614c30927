# Commands printed passwords and tokens in their errors

**Found by** an independent tester (a model), on queries. The other cases were found by reading.

**How it showed.** With `--url http://acme:TOKEN@HOST` and no server, `push`, `query`, `tail` and `admin` printed the token. So did
a `--bucket` URL with credentials, the mistyped flag `-token=TOKEN`, and `admin token revoke` with a whole token in place of its ID.

**Cause.** Errors quoted the URL or the argument as it was given.

**Fix.** Each quoted URL passes through `redact.URL`, which also handles a URL that does not parse. The final error of every command
passes through `redact.Tokens`.

**Tests.** `TestErrorsContainNoSecret`.

**Cost.** An error about a malformed URL does not show its query.
