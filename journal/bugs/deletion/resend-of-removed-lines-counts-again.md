# A resend of removed lines counted again

**Found by** an independent tester (a model), on usage: 2,000,000 for 1,000,000 bytes, after `admin abandon-object` and after a longer retention.

**Cause.** The first copy is gone, so the resend is stored and visible like any new line. The manual said that every resend counts once.

**Fix.** The root records the selectors and the time range of the expired lines, and the time range of each object that was abandoned or
that a rebuild has dropped. A publication omits the lines in those ranges, whatever their arrival, unless the manifest still has them.

**Cost.** Nothing can tell such a resend from a first import into that period, so that import is omitted too, and its row is `stale`. Older
history is billed, unless the expiry preceded cluster version 2.

**Remains.** Without a record, a resend counts again: if the object was lost before cluster version 2, whose root has no field for it; if the root
itself was lost; or if a delete request was forgotten before a longer retention. The bucket is then the same whether or not it ever had the line.
Only omitting every backdated line of the tenant would prevent that.

**Test.** `TestResendAfterALongerRetentionCountsOnce` and `TestResendOfALostObjectCountsOnce`.
