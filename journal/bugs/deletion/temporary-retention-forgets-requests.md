# A temporary shorter retention forgot delete requests

**Found by** an independent tester (a model), on the operator's tools. After `retention=1d`, a sweep and `retention=30d`, a resend of erased lines
was accepted and returned.

**Cause.** `RemoveExpiredRequests` forgot a processed request by the current retention.

**Fix.** The commit that shortens a retention stores the previous one in the tenant's requests. A request outlasts the longest retention of its lifetime.

**Cost.** A field of cluster version 2. After a lasting shortening, earlier requests count against the tenant's limit for the former retention.

**Remains.** As documented, a retention that is lengthened after a request was forgotten accepts its lines.

**Test.** `TestDeleteRequestOutlastsATemporaryShorterRetention`.
