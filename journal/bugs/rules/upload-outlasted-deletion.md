# A rule upload outlasted the deletion of its tenant

**Found by** an independent tester (a model), on deletion.

**How it showed.** The upload got 202 after `processed`, and its rule ran on the next owner's lines.

**Cause.** The request was authorized once, and the erasure did not write an empty or missing document, so it stopped no conditional PUT.

**Fix.** Each attempt is authorized after its read of the document. The erasure always writes a new version.

**Cost.** One check of the settings for each change of rules.

**Tests.** `TestPausedUploadDoesNotOutlastTheTenant`.
