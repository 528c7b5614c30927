# A large push that waited at a paused node reached the next owner of a tenant's ID

**Found by** an independent tester (a model), on restores and deletions. With `--auth=header`, pushes of 200 KB and more over TLS, and any push whose body was still arriving,
got 204 after a pause across `tenant delete` and `tenant resume`. The next owner read their lines.

**Cause.** The [first fix](delayed-request-reached-next-owner.md) dated a request by the kernel's time of the last data on its socket. A read opens the receive window,
so more of the body arrives at once.

**Fix.** The listener notices a gap of over a second in a periodic probe. For the check of the owner, a request that arrives up to 2 s after such a pause is dated by the
start of the pause. The default `end` of a delete request does not use that date, which may be too early.

**Cost.** Four timer events a second. In those 2 s, a request of the next owner gets 503 too.

**Tests.** `TestRequestSoonAfterAPauseIsDatedByItsStart`, `TestRequestWithRecentDataMayHaveArrivedInAPause`. Only the tester's script pauses a real process.
