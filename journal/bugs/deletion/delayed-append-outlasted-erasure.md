# A delayed append returned deleted lines to an erased WAL

**Found by** a developer (a model), by reading. A test of the replica then showed the write.

**Cause.** A replica wrote each append to its WAL, and only then noticed that the record was already flushed. It released the record,
so no later step found the text.

**Fix.** It acknowledges a flushed or published record without a write. A delayed record that no replica has seen is stored and
flushed, and a sweep then [repeats the removal](late-lines-stayed.md).

**Cost.** Two lookups for each append.

**Test.** `TestDelayedAppendOfAFlushedRecordWritesNothing`.
