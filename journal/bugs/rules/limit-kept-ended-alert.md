# A rule beyond `limit` kept an alert that had ended

**Found by** an independent tester (a model), on assumptions about outside services.

**How it showed.** A recovered pod fired for as long as the limit was exceeded.

**Cause.** The limit was handled like a failed query.

**Fix.** It ends the rule's alerts, as in Prometheus.

**Tests.** `TestExceededLimitEndsTheAlertsOfTheRule`.
