# A bulk document was lost beside one with a nanosecond timestamp

**Found by** an independent tester (a model), on a running cluster.

**How it showed.** Two requests each had an equal document with a whole second, and a different one with nanoseconds. Three of the four were stored.

**Cause.** One nanosecond timestamp made the clock of all documents of its index count as fine. An aggregator mixes sources of different precision in one index.

**Fix.** Only a document's own timestamp counts.

**Cost.** One in 1,000 nanosecond timestamps is a whole microsecond. Such a document is stored again if it is resent in another batch.

**Tests.** `TestDocumentsWithoutAnIDAreMergedOnlyIfTheirTimestampsProveAResend`. Its case of rebatched nanoseconds had required the merge of such a document.
