# A rejected event merged the events of different pushes

**Found by** an independent tester (a model), on clients. Five different bulk requests each had `payment failed` on one whole second, and an
event with the year 1. All five got 201, and one was stored.

**Cause.** A time outside the range of nanoseconds saturates, and so has sub-millisecond digits. Rejected entries stay in their run until the
origins are assigned, so the run seemed to have a fine clock. Milliseconds in place of nanoseconds did the same.

**Fix.** Only timestamps from 2001 to 2096 show the clock of the entries in that range. Ignoring all rejected entries would make the origin depend on
the retention and the current time. Entries outside the range keep their earlier origins.

**Cost.** Such a push that is resent across the upgrade is stored twice.

**Test.** `TestImplausibleTimestampDoesNotMakeAClockFine`.
