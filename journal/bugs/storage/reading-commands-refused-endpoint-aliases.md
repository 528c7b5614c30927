# Commands that only read refused other names of several endpoints

**Found by** an independent tester (a model), on the fix for [a partly moved URL](../backup/former-url-with-a-kept-endpoint-damaged-settings.md),
of which it is a regression.

**How it showed.** A bucket had two endpoints. `admin auth get --bucket` failed under other names for them if the recorded names did
not answer, as through a tunnel. Without write access, it failed under any other names, and on a whole copy.

**Cause.** The check for a partly moved URL treated an endpoint that it could not test like a proven copy, and failed if it could not
write its probe. That protects changes, but it applied to every command.

**Fix.** Without proof, `token list`, `auth get` and `repair-ring` without `--confirm` warn and go on. A proven move still refuses them.

**Still open.** A change is refused if some endpoints are provably the same and the recorded names of the others do not answer. The
former URL after a move of one endpoint gives the same results if the new endpoint is unreachable, and a change through it damages the
settings. Requiring a proven copy would allow that; `TestCommandsRefuseAURLWithACopyOfOneEndpoint` requires the refusal.

**No fix exists for other stores than `ringlog objstore`.** The cluster is bound to the endpoints A and B, its nodes are stopped, and B does not answer. A command gets A and X. In one history,
X is a tunnel to B. In the other, it is a copy of B. Every request gets the same response in both, since a probe written to X could only be sought at B. A change is right in the
first and damages the settings in the second, so it is refused in both. That case is under [Limits](../../../docs/guarantees.md#limits). With running nodes, a change of tokens or settings needs no `--bucket`.

**What the rest needs.** `ringlog objstore` reports an ID that differs in a copy, but `cluster/id.json` records only that of the first endpoint. Recording all would decide
the case, after a node has seen them. That is a new stored field and a rewrite of the identity of existing clusters, and was not built.

**Test.** `TestReadingCommandsAcceptEndpointsThatCannotBeProbed`, which also has the expected failure.

**Cost.** After the warning, a read through a former URL can show outdated settings, as a read of a whole copy does.
