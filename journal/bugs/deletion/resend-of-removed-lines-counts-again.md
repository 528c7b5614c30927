# A resend of removed lines counts again

**Found by** an independent tester (a model), on usage: 2,000,000 for 1,000,000 bytes, after `admin abandon-object` and after a longer retention.

**Cause.** The first copy is gone, so the resend is stored and visible like any new line. The manual said that every resend counts once.

**Decision.** This is intended, and the manual now defines it. Nothing can tell such a resend from a first import of that period, so
omitting it would leave every such import unbilled. A late copy that stays hidden still does not count.
