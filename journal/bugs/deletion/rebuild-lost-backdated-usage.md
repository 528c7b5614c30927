# A rebuilt manifest lost the usage of backdated lines

**Found by** the project's own review of the meter, which listed it as a known issue.

**Cause.** A rebuild restarts the manifest's counter. The meter bridged that with the growth of the lines of only today and yesterday.

**Fix.** Each sample also records the size of the lines from the first whole day after all that retentions and deletions select. Nothing
was removed from those days, so their growth is new lines, although a rebuild lists removed objects again.

**Cost.** Format 2 of a day's document and a message field, from cluster version 2 on.

**Second fix.** From cluster version 2 on, the node that rebuilds a readable manifest stores a measurement of the tenant before and after that, without a publication. On real processes, a tenant with
a deletion was billed 9 of 2,000,009 bytes before, and all afterwards (one run each). It costs up to 10 s for each measurement. The second is omitted if the first fails: the rebuild of a damaged manifest
does not record its lost objects, so the new counter would bill their resends. A measurement with undecided bytes is not stored, since a rebuild would lose those.

**Remains.** This applies if the manifest is damaged, if a measurement fails, and to the lines that are published during the rebuild. Lines that are backdated to before the end of a deletion, or to the last day of a retention, are still lost between the two
samples. A rebuild lists removed entries of those days again, and they cannot be told from new ones. A copy of the counter in the version
marker would not tell them apart either. `TestRebuiltManifestKeepsTheIngestionOfLinesBeforeADeletion` is the expected failure.

**Why no later sample can bill them.** Let the last sample list n bytes of one past day, and let the root be lost after a purge whose objects are deleted.
In one history those n bytes were purged, and n other bytes of that day were published. In another they stayed, and nothing was sent. The day's document
and the size of the stored lines are the same, but 2n bytes were sent in one and n in the other. Only a second durable copy of the counter and of the
unmerged duplicates, written with each commit, would decide it; that was not tried.

**Test.** `TestRebuiltManifestKeepsTheIngestionOfBackdatedLines`, `TestRebuildAfterALongerRetentionCountsNoStoredLineAgain`,
`TestRebuildOfAnIntactManifestKeepsTheIngestionOfLinesBeforeADeletion`, `TestResendAfterTheRebuildOfALostManifestCountsOnce`, and on real processes
`TestUsageSurvivesTheRebuildOfALostManifest` and `TestUsageOfBackdatedLinesSurvivesTheRebuildOfAnIntactManifest`.
