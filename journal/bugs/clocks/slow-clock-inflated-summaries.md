# One node's slow clock put every tenant into each summary

**Found by** an independent tester (a model), on the core.

**How it showed.** With 30,000 tenants and one clock 10 minutes slow, the nodes exchanged 10 MB/s instead of 0.09. No request
failed.

**Cause.** A publication compared timestamps with the uncorrected clock. Every tenant seemed to have future timestamps, and got a
watermark of its own.

**Fix.** A publication and a stop marker use the corrected time, if there is one.

**Tests.** `TestSlowClockGivesNoTenantABoundOfItsOwn`.
