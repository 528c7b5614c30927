# A stalled round kept records out of the bucket

**Found by** an independent tester (a model), on storage.

**How it showed.** One builder's requests to the bucket hung. A large tenant's lines stayed unflushed for about 150 s, against a `--flush-interval` of a minute.

**Cause.** All replicas left an offered record to its round until the offer was answered, for up to 5 minutes.

**Fix.** The offering replica leaves a record to flushes from the age of 50 s, as it did for records that were not offered yet. If the round still
commits, the next one omits the copy.

**Cost.** A round that is merely that slow now has its records flushed too, which repeats work under overload. The round itself still waits for its
builder, and later publications of the tenant wait behind it.

**Test.** `TestRecordsOfAStalledRoundAreFlushed`. The tester's script passes.
