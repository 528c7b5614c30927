# A temporary shorter retention forgets delete requests (open)

**Found by** an independent tester (a model), on the operator's tools. After `retention=1d`, a sweep and `retention=30d`, a resend of erased lines
was accepted and returned.

**Cause.** `RemoveExpiredRequests` forgets a processed request by the current retention.

**Not fixed.** Any retention can be lengthened later, so a fix must keep requests without a time limit, or store a bound that rejects older pushes.

**Test.** `TestDeleteRequestOutlastsATemporaryShorterRetention`, expected to fail.
