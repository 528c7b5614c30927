# `token revoke --bucket` succeeded while every node accepted the token

**Found by** an independent tester (a model), reproducing a known issue.

**How it showed.** No node reached the bucket. The command exited with 0 and a warning, and 30 s later the token still read and pushed.

**Cause.** The command only waited for the nodes' polls, and a quorum without the bucket vouches for the settings that it has.

**Fix.** The command, and `auth set token --bucket`, store the change and then fail unless every replica has recorded its stop.
Confirming through the default URL was rejected, since a restored copy of the cluster may answer there.

**Cost.** Beside running nodes the command always exits with 1. Repeating it through a node confirms it.

**Tests.** `TestRevocationInTheBucketSucceedsOnlyWithoutRunningNodes`.
