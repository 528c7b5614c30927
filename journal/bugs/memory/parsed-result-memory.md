# A log result was charged for the text of its labels only

**Found by** an independent tester on memory and a reviewer, both models.

**How it showed.** `| logfmt --keep-empty` over 36,000 lines of 200 keys took a 256 MiB node to 409 MiB.

**Cause.** A label takes 32 bytes beyond its text, metadata was not counted, and the response held every distinct label set a
second time as JSON.

**Fix.** Results are charged like a tail's entries. Groups are found by a hash of their labels, and encoded as they are written.

**Tests.** `TestParsedLabelsCountTowardTheResultLimit`.

**Cost.** A result with many labels reaches the limit of 15% sooner. Sorting the groups compares labels instead of one text.
