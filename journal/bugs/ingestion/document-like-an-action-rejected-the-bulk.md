# A document that resembled an action rejected its whole bulk request

**Found by** an independent tester (a model), on clients.

**Cause.** To notice a missing document, the decoder took any object such as `{"update":{"_id":7,"status":"paid"}}` for an action line.

**Fix.** Only an object whose parameters all belong to the bulk API counts as one. A document that is exactly an action line still cannot be told from a missing document.

**Test.** `TestMissingBulkDocumentRejectsTheRequest`.
