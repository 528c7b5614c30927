# One tenant's refused records fragmented the ID sets

**Found by** a developer (a model), who searched for other causes of [fragmented ID sets](../clocks/future-timestamps-fragmented-id-sets.md).

**How it showed.** In a test of the writer, 100 refused records between 100 stored ones left the stored IDs in 100 ranges. A nearly full
replica refuses its largest tenants, and keeps an eighth of its index for the others. In a long bucket outage its summaries could thus
reach 91,000 ranges for each GiB of `--memory-limit`. On three nodes of 256 MiB in an outage, the CPU use rose from 1.7 to 2.5 cores while that
eighth filled; with the fix it stayed at 1.7 to 1.8 (one run each, on shared cores). No push of another tenant failed early at that size.

**Cause.** A record gets its ID before it is sent, from one series for all small tenants, and one for all large ones. A refused ID stays a gap.

**Fix.** After a full replica has refused a record, the writer takes the IDs of that tenant from a separate series, until one of its records
is acknowledged without a refusal. Traffic above and within the baseline is tracked apart, since replicas refuse it at different levels.
A tenant that alternates between refusal and acceptance still leaves one gap each time, as does a record that the WAL queue refuses.

**Fault of the first fix**, found by an independent tester (a model) of that change. Small and large tenants shared the counter of the new series, so
with one full disk, each left gaps in the other's IDs on the healthy replicas. Each class now has its own.

**Tests.** `TestRefusedRecordsDoNotFragmentTheStoredIDs` and `TestOneFullReplicaDoesNotFragmentTheIDsOfTheOthers`.

**Cost.** A writer remembers the refused tenants of each partition. No format changes: the series lies within the sequences of each class.
