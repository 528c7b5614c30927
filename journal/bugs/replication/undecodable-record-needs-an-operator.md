# An undecodable record needs an operator (a limit)

**Found by** the maintainers, as a limit of [the quarantine](../../decisions/catalog-damage.md#an-undecodable-record). No input is known that
produces such a record.

**How it shows.** Queries that need the record get 500 until `admin abandon-object`.

**Cause.** The record has valid checksums, so all replicas hold the same bytes and no repair can help.

**Why no fix is possible.** A query that needs the record can return its lines, omit them, or fail. No node can decode them, so it cannot return them.
Omitting them is the silent loss of acknowledged lines. So it fails, until someone decides to give the lines up, or installs a release that decodes them. The quarantine
keeps the bytes for that, and lets the flushes of all other records continue. Decoding each record before its acknowledgement would not end the case: a later release, or
the flush's writer, could still fail on it.

**Its partition.** The limit also said that the partition cannot retire. An independent tester (a model) noted that the proof does not cover that. The quarantined record
is a corrupt section, which a recovery defers, and [now a scale-down](../storage/corrupt-ledger-stops-a-scale-down.md) too. The record's tenant then gets 503 for all of
its published time ranges, until the deferred key is abandoned.

**Tests.** `TestUndecodableRecordIsQuarantinedByItself`, `TestUndecodableRecordIsKeptAndNamedByEachCompaction` and `TestPartitionWithAnUndecodableRecordCanRetire`
check the safe behavior.
