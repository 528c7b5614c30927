# A tail can send resent lines twice after a pause

**Found by** an independent tester (a model), on large tenants. The last release has it too.

**Symptom.** A large tenant has a tail on a node that is paused for about 25 s. Meanwhile 100 lines are pushed and published, and 90 of them are resent
just before the node resumes. The tail sends those 90 twice on one connection. A query counts 100.

**Cause.** After the pause, the tail sends the resend from its record before the replay starts. Other lines evict it from the history, and a round drops it
as a copy without storing its arrival. When the replay reaches the original, `decideEntry` looks only at the logged pushes between the stored arrivals,
which exclude the resend's, and takes the lines for new. A resend of the whole push is recognized by its digest.

**Open.** One change was tried: `decideEntry` also considers every logged push with a later arrival. That stops the repetition in the test, but the tail then
reports new lines as dropped although nothing was resent: `TestFollowerModelReportsNothingWithoutRetries` failed for 9 of 12 seeds, and
`TestFollowerModelSendsOrReportsEachWithheldEntryOnce` for 6 of 12. Storing the resend's arrival was not tried here;
[young-tail-omits-a-retry.md](young-tail-omits-a-retry.md) has the cost of keeping every retry until a merge.

**Test.** `TestFollowerSendsAPartialResendOnceWhenItsReplayReachesTheOriginal`, an expected failure.
