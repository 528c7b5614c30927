# `chown` during an upgrade made nodes distrust their flushed disks

**Found by** an independent tester (a model), on the fixes for restored directories.

**How it showed.** One of three nodes of 7bdbd10 was dead. The others stopped by SIGTERM, their directories got `chown -R`, as from
`fsGroup` on Kubernetes, and the new release started. Both waited for the dead node, so pushes and queries got 503.

**Cause.** A change of owner looks like [a restore in place](restore-in-place-was-trusted.md). Only a directory with a
`FlushedStartToken` was exempt, and earlier releases do not write one.

**Fix.** A directory of an earlier release is exempt if the node's stop has a marker for each replica on the disk, and the disk has
all notices of those markers. That excludes a partial stop, and a copy from before a flush that is still unpublished. A copy from
before a publication lacks only the watermark and the seen generations, so the start first stores those of the markers.

**Tests.** `TestT6ChangeOfModeAfterAStopOfAnEarlierReleaseNeedsMatchingMarkers`.
