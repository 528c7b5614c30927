# Preemptible memory delayed tiny searches, and counted discarded scans

**Found by** an independent tester (a model), on the fixes of isolation.

**How it showed.** Beside the costly searches of 32 tenants, a tiny search over 6 hours got no answer in 29 s; b4d8a7ee took 0.02 s. A preempted search within `max_query_bytes` got 400.

**Cause.** Since 1adcf3f2 the queue of tasks ignores sizes, and only its head is granted, so a small task waited although the protected part had room. A task kept its statistics across its restarts.

**Fix.** A task that fits the protected part takes it without queuing. A restart clears the statistics. Restoring the order by size was tried first, and starved a large task again.

**Tests.** `TestTinyTaskDoesNotWaitBehindLargeOnesOfOtherTenants`, `TestPreemptedRunDoesNotCountAsScanned`.

**Open.** The time limits are elapsed time, so a search of 0.4 s beside 16 or more busy tenants can be preempted twice, and took 11 to over 35 s instead of 2.5 to 5.5 s. Its script passed once with this fix, which does not address that cause. Bulk documents just below 8 KiB that begin like an action still delay the large pushes of another tenant by 7 s. The latter has no test yet.

**A failed attempt.** A search got 4 s instead of 1 s while only tenants with preempted tasks waited. That passed `TestMediumTaskDoesNotWaitForLongOnesOfManyTenants`, which is now expected to fail, but gained nothing on three nodes of one core, beside 6 costly searches of each of 16 tenants. A search of 0.3 s took 2.9 s at the median instead of 2.0 s, and one of 0.5 s got no answer in 30 s either way. A longer limit would let long searches delay a short one by over 5 s.
