# Lines that arrived between an expiry and a longer retention were returned twice

**Found by** an independent tester (a model) for a stream retention, and by a design review (a model) for an upload that overlapped a shortening.
In both cases a resend after the longer retention doubled the lines.

**Cause.** The lines were in the range of an expiry's deletion, but arrived after its bound. They stayed visible with their plain origin, and the
resend got another. A stream retention accepted such lines, and a push read its limits before its body.

**Fix.** A push reads its limits after its arrival, and rejects the lines that a stream retention hides, as it does for `retention`.

**Cost.** Such lines get 400 instead of 204. Each push of a tenant with `retention_stream` decodes its rules.

**Tests.** `TestRetentionThatIsShortenedDuringAnUploadApplies`, `TestPushOfLinesThatMayBeRemovedIsRejected`. The tester's script for streams
required 204 for hidden lines. Its copy accepts 400, and also fails for a missing line.
