# `/detected_fields` parsed outside the timeout, the scheduler and the memory budget

**Found by** an independent tester on memory and a reviewer, both models.

**How it showed.** One request over 20 nested lines took a 1 GiB node to 1,173 MiB, and one answered after 62 s with a timeout of
3 s.

**Cause.** The sampling ran after the log query had returned, and kept every extracted text alive.

**Fix.** It runs in a CPU slot, under the request's deadline and with a reservation. It keeps hashes of values, except for the
field whose values are requested, and stops when the sample is full. The names of the fields have a documented budget.

**Tests.** `TestFieldSampleEndsAtTheQueryDeadline`, `TestFieldSampleStaysWithinItsReservation`.

**Follow-up.** An independent tester (a model), on this fix, found that the first version deadlocked: it waited for a worst-case
reservation from the shared pool, of which its own entries held a part. The sample now reserves what it really takes, without
waiting, and gets 429 if that fails. The memory for parsing one line is bounded by the label limit and the CPU slots, as in a
task. `TestFieldSampleDoesNotWaitForTheMemoryOfItsOwnEntries`.
