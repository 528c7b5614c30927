# A rebuilt manifest lost the usage of backdated lines

**Found by** the project's own review of the meter, which listed it as a known issue.

**Cause.** A rebuild restarts the manifest's counter. The meter bridged that with the growth of the lines of only today and yesterday.

**Fix.** Each sample also records the size of the lines from the first whole day after all that retentions and deletions select. Nothing
was removed from those days, so their growth is new lines, although a rebuild lists removed objects again.

**Cost.** Format 2 of a day's document and a message field, from cluster version 2 on.

**Remains.** Lines that are backdated to before the end of a deletion, or to the last day of a retention, are still lost between the two
samples. A rebuild lists removed entries of those days again, and they cannot be told from new ones. A copy of the counter in the version
marker would not tell them apart either. `TestRebuiltManifestKeepsTheIngestionOfLinesBeforeADeletion` is the expected failure.

**Why no later sample can bill them.** Let the last sample list n bytes of one past day, and let the root be lost after a purge whose objects are deleted.
In one history those n bytes were purged, and n other bytes of that day were published. In another they stayed, and nothing was sent. The day's document
and the size of the stored lines are the same, but 2n bytes were sent in one and n in the other. Only a second durable copy of the counter and of the
unmerged duplicates, written with each commit, would decide it; that was not tried. With an intact root, a sample before the rebuild avoids the loss.

**Test.** `TestRebuiltManifestKeepsTheIngestionOfBackdatedLines`, `TestRebuildAfterALongerRetentionCountsNoStoredLineAgain`, and
`TestUsageSurvivesTheRebuildOfALostManifest` on real processes.
