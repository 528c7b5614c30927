# Queries over a large backlog run one at a time (fixed by b4d8a7ee)

**Found by** a developer (a model), after a bucket outage.

**How it shows.** With 136,000 unflushed records of a tenant, a node of 256 MiB runs one query over them at a time. The answers are
correct.

**Cause.** A coordinator reserves 256 bytes for each listed record, and a quarter more for new ones: 41 MiB. Its class of memory
has 21 MiB, so the query holds all of it.

**Why it stays.** Admitting more queries would exceed the memory limit instead. A fix needs a listing in parts, which changes the
read quorum's protocol. It was not tried.

**Failed attempt.** A list that found its class full took the free quota of object lists instead, so that two queries ran over up to 209,000
records. An independent tester (a model) of that change showed that later queries then overtook the waiting ones: with 13 tenants of 11 clients,
the slowest query took 51 s instead of 13 s, and 47% got 429 instead of none. The change was undone.

**Test.** `TestQueriesOverABacklogRunConcurrently` is expected to fail.
