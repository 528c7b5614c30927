# After a change of a limit, a resend was stored again

**Found by** an independent tester (a model), on clients. One of 1,000 entries had truncated metadata. After `max_metadata_bytes` was raised,
a resend or a repeated import stored the other 999 again.

**Cause.** The content hash covered the entries after their truncation.

**Fix.** The hash covers the entries as fixed reference limits truncate them, which equal today's defaults. A hash of the untruncated content was
rejected: it would change the origins of tenants with the default limits, and an OTLP resource is repeated in each of its records, so its work has no bound.

**Cost.** With other limits than the defaults, a push with an entry beyond the lower of the two is decoded two or three times, and is stored twice if it is resent across
[`finalize-upgrade`](identity-differed-between-releases.md). Two pushes that differ only beyond the reference limits share their other entries. The truncated entry itself is stored in both forms, since its content differs.

**Test.** `TestI1OriginDoesNotDependOnLimits`.
