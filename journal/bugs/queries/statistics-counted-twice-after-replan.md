# Statistics and volumes counted entries twice after a replan

**Found by** a reviewer and an independent tester on query values (query-leads/Q5), both models.

**How it showed.** After `admin compact --deletion-delay 0s`, `/index/stats` gave 900 to 1,100 for 800 entries.

**Cause.** A replan kept the sums of finished sources, and added the object that had replaced them.

**Fix.** The sums start again if the new snapshot lacks a finished source. `TestStatisticsCountEachEntryOnceAfterAReplan` gave 400
for 300 without it.

The sums also [counted every stored copy](statistics-counted-copies.md). The fix for that has replaced this one: the sums start again only if
an object of their base has left the manifest.
