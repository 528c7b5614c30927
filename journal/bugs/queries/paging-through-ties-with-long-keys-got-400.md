# Paging through one timestamp got 400 if many blocks had long labels

**Found by** a developer (a model), who looked for the mistake of [the probe](probe-of-long-keys-got-400.md) elsewhere.

**How it showed.** In a Go test on nodes of 32 MiB, a stream with 48 KB of labels had 100 MB of lines on one timestamp, or a few lines
in each of 120 objects. A log query with `skip=200` and `limit=1` got "the result needs more than 4.8 MiB of memory".

**Cause.** A merge of ties needs the whole first and last key of each block. It kept those of all blocks of each object that it read,
although most were equal or not selected, and counted them toward the limit on a result.

**Fix.** It keeps only the keys of the selected blocks, and each distinct key once. If those still exceed half of the limit, the worker
halves the range of keys, and merges the halves one after the other. Keys outside the current range are replaced with short bounds.

**Test.** `TestTiesOfFewStreamsWithLongKeysAreMergedFromManyBlocks`, `TestTiesOfManyStreamsWithLongKeysAreMerged`, and
`TestTiesWithLongKeysKeepTheirOrderAcrossKeyRanges` for the order.

**Cost.** A merge hashes two keys for each selected block of an object with long keys. It reads a block once for each range that it overlaps.

Streams that alternate between many objects [needed another fix](../memory/paging-through-interleaved-long-keys-exceeded-memory.md).
