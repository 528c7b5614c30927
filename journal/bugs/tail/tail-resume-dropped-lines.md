# A resumed tail dropped lines, or never caught up

Two independent testers (models), on answers and on clients, found three failures of a resume whose client kept up.

- Of 240,000 lines, 121,000 were only reported as dropped. Records and objects were read at once and in no order, so the time range of the
  evicted entries covered unread ones, and every entry of a tenant object counted as read before.
- One reconnection at 8,000 lines/s began a loop. A read waited 2 s in all for the client, the reports of the rest closed the connection, and the position had not moved.
- One block of 65,536 old entries with 1 KB of labels failed every read. A page was whole blocks, the coordinator filtered by arrival, and each entry was charged its key.

**Fix.** `logs.ArrivalReader` reads all sources in the order of arrivals, in pages of 1 to 8 MiB that can end within a block. Workers filter by arrival before
they read lines. The tail waits for its client during a replay, and for as long afterwards as its polls are behind. After a pause it does so too, unless the client stalls for 2 s.
The position advances with each page.

An older fault run had tails that lagged for minutes and ended incomplete. That was not reproduced, but one way to lag without an end was left: a read whose records
were gone counted as a success. It now counts as a failure, so the tail closes after a minute, and the client resumes.

**Tests.** `TestResumedFollowerSendsEachEntryOnceInPages`, `TestReplayWaitsForTheClientAndAdvancesThePosition`,
`TestResumedFollowerReadsABlockWithManyEntriesAndLongLabels`.

**Cost.** Each page scans the sources that overlap it again, so a replay of one object with n pages of matching lines reads it up to n times. A client that
stays slower than its tenant after a resume falls behind, instead of getting reports of drops.
