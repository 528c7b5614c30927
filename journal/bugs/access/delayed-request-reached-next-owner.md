# Requests that waited at a paused node applied to the next owner of a tenant's ID

**Found by** an independent tester (a model), on the history of requests. With `--auth=header`, a search, a push and a rule group waited across
`tenant delete` and `tenant resume`. The search returned the next owner's line, and the next owner got the line and the rule.

**Cause.** A request recorded the tenant's owner at its first authorization, which follows the wait.

**Fix.** That authorization refuses a request without a token that has waited for over a second, if its tenant was ever deleted and its state
may have changed since the version that the node had at the arrival. The status is 503, since the request may be the next owner's.
A wait in a gateway stays invisible, as [for delete requests](../deletion/delayed-request-undoes-cancellation.md).

**Cost.** One system call for each request without a token of a tenant that was deleted and resumed.

**Test.** `TestRequestThatWaitedBeforeItsAuthorizationDoesNotReachTheNextOwner`.

**Repeated pauses.** An independent tester (a model) paused such a node again for 1.2 s in every 2.7 s, and it refused the next owner for all 27 s. That is kept:
a request of the first pause may still be waiting until the node has run for 2 s.
