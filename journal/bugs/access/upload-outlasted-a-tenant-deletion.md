# An upload outlasted a tenant's deletion, and the ID's next owner got its lines

**Found by** a design review (a model), with a script on real processes.

**How it showed.** A push began, the tenant was deleted and resumed, and the body ended. The push got 204 with a revoked token, and
the next owner read all 100 lines. Forms of queries and delete requests, rule groups and operator requests had the same gap.

**Cause.** A request was authorized before its body was read, and never again.

**Fix.** Each request carries its authorization, and repeats it after its body and after its queues. The repetition also fails if the
tenant's last deletion has changed, which covers `--auth=header`. A push repeats it after its arrival is assigned. It carries that
version of the settings to the node that decodes it, which answers 503 if a deleted tenant's state has changed since.

**Cost.** A second check of the token in memory. A request that is over 20 ms old by then makes a second call to a peer.

**Tests.** `TestRequestIsAuthorizedAgainAfterItsBody`, `TestPushThatStallsAcrossAChangeOfTheOwnerStoresNothing`,
`TestOwnerCheckFailsOnlyForVersionsBeforeADeletion`.
