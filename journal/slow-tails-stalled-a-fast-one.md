# Slow tails with very wide entries stalled a fast one

**Found by** an independent tester (a model), on the fixes of the tail.

**How it showed.** With `| json` on lines of 1 MB and five slow clients, a tail with a fast client fell over two minutes behind
without reporting a drop, and then closed. No release has the bug.

**Cause.** The slow tails held the memory for tails, so the fast one got an entry at their speed. The timeout of 10 s started
again for each entry.

**Fix.** The waits of one poll share that timeout.

**Tests.** `TestWaitsForEntryMemoryShareOneTimeoutInAPoll`.

**Cost.** Such a tail reports the entries over 1 MiB as dropped. Without the reservation it would send them, and stalled tails
took a node of 256 MiB to 329 MiB.

**What remains (open).** In the tester's script the fast tail now stays open and at most 36 s behind, but sends only 22 of 200 entries. The slow
resumed tails of one tenant can also keep the node's one overdraft, and so delay another tenant's first entries by up to a minute. Disconnecting a
stalled holder, as for results, was not tried. `TestStalledTailsOfSeveralTenantsMakeNoOtherTailDropEntries` is expected to fail.
