# Statistics and volumes counted entries twice after a replan

**Found by** a reviewer (review/D7) and an independent tester on query values (query-leads/Q5), both models.

**How it showed.** After `admin compact --deletion-delay 0s`, `/index/stats` gave 900 to 1,100 for 800 entries.

**Cause.** A replan kept the sums of finished sources, and added the object that had replaced them.

**Fix.** The sums start again if the new snapshot lacks a finished source. `TestStatisticsCountEachEntryOnceAfterAReplan` gave 400
for 300 without it.

**Still open** (K16, and the second case of Q5). The sums count every stored copy. A paused replica still holds records that the
others have published, so a pause makes copies as a resend does. Comparing marks before and after the listing would not help, since
that replica's record is listed either way. An exact answer needs the comparison of copies that metric queries do.
