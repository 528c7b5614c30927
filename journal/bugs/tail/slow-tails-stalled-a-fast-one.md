# Slow tails with very wide entries stalled a fast one

**Found by** an independent tester (a model), on the fixes of the tail.

**How it showed.** With `| json` on lines of 1 MB and five slow clients, a tail with a fast client fell over two minutes behind
without reporting a drop, and then closed. No release has the bug.

**Cause.** The slow tails held the memory for tails, so the fast one got an entry at their speed. The timeout of 10 s started
again for each entry.

**Fix.** The waits of one poll share that timeout. That alone left the fast tail with 22 of 200 entries. So an entry of up to 3 MiB,
which covers `| json` on a line of the default maximum size with ordinary fields, needs no shared memory. It waits only for its own client,
until the queue and the frame that is being sent have at most 4 MiB with it. Lines of 1 MB without a parser reach that size too.
The tester's fast tail now sends 200 of 200 entries without lag, and 120 of 120 beside slow tails of six other tenants.

**Tests.** `TestWaitsForEntryMemoryShareOneTimeoutInAPoll`, `TestEntriesWithinTheMemoryOfATailWaitForNoOtherTail`,
`TestStalledTailHoldsBoundedUnreservedEntries`. Three tests of the reservation have larger entries, so that they still need one.

**Cost.** A slow client of entries between 2 and 3 MiB has one in flight and none queued, so its drops begin one entry earlier.
20 stalled tails with entries of 2 MB took a node of 256 MiB to 203 MiB, and to 201 MiB when those were reserved.

**What remains (fixed by b4d8a7ee).** Entries over 3 MiB still wait for the memory that slow tails hold, and are then reported as dropped. Without
their reservation, stalled tails took a node of 256 MiB to 329 MiB. Slow resumed tails with such entries can also keep the node's one overdraft, and
so delay another tenant's first entries by up to a minute. Disconnecting a slow holder was not tried: its client would resume and hold the
memory again. `TestStalledTailsOfSeveralTenantsMakeNoOtherTailDropEntries` is expected to fail.
