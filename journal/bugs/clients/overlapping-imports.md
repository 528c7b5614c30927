# Overlapping imports repeated lines

**Found by** the developers (models), as what the [fix for imports](import-repeated-lines.md) had left.

| Input | Result |
| --- | --- |
| With `--no-verify`, a whole millisecond of a fine clock that an agent had sent | Fixed. The flag also turned off the query that finds such lines. It now omits only the comparison |
| Rows without a header | No fix exists |
| Exports of Loki by different URLs or tokens | No fix exists |
| A line with a coarse timestamp that an agent has sent | No fix exists |
| Exports of version 1 | No fix exists |

**Why no fix exists.** Take two inputs that both have the line L, with one stream and one coarse timestamp. In one history, they are overlapping reads of one event, and L must
be stored once. In the other, they come from two sources, such as two replicas of a service with separate log stores, which each logged L in that millisecond. L must then be
stored twice. Rows without a header are the same bytes in both histories. So are two exports of Loki: their headers differ in a hash of the URL and the token, and
no response that an export reads names the cluster and the tenant. An agent's push names no source at all. Any rule is wrong in one history, and Ringlog takes the one that loses no
line. The verification reports the surplus.

**Version 1.** Its header has a source, but `b4d8a7ee` does not push it: the origin of a coarse line is a hash of its batch. Take two files F and G that differ only in their sources, and
an export H that overlaps them, has other batches, and has the source of F. After `b4d8a7ee` has imported F, an import of H must not store their common line L again. After it has imported G, it must.
The pushes of F and G are the same bytes, so the tenant is too, with its origins, and any rule is wrong in one history.

Nor can this release store the source when it imports F itself. `b4d8a7ee` may have begun that import, with a failed push on a replica that no query reaches, or may repeat it after a rollback.
Only the identities of `b4d8a7ee` store nothing twice then. A separate record of the sources would help only files that no earlier release has imported. Export again after `finalize-upgrade`, which gives version 2.

**Cost.** With `--no-verify`, one query for each batch that mixes whole and fine milliseconds in a stream.

**Tests.** `TestImportOfAWholeMillisecondOfAFineClockStoresItOnce`. `TestImportKeepsEqualLinesOfTwoSources` is the second history.
