# An undecodable record needs an operator (open)

**Found by** the maintainers, as a limit of [the quarantine](catalog-damage.md#an-undecodable-record). No input is known that
produces such a record.

**How it shows.** Queries that need the record get 500, and its partition cannot retire, until `admin abandon-object`.

**Cause.** The record has valid checksums, so all replicas hold the same bytes and no repair can help.

**Why it stays.** The only automatic way out is to drop acknowledged lines, and queries would then omit them silently.

**Tests.** `TestUndecodableRecordNeedsNoOperator` is expected to fail.
