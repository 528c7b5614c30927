# `remove-node` counted a dead node among the three that remain

**Found by** an independent tester (a model), on storage and membership.

**How it showed.** One of four nodes was dead, but not yet `down`. The removal of a healthy one succeeded, all partitions stayed at two
replicas, and one more SIGTERM gave 503 for everything.

**Cause.** The check counted the state `active`, which a dead node keeps until the dead timeout.

**Fix.** The command polls the remaining ingesters, and answers 409 unless three reply.

**Test.** `TestRemovalDoesNotCountADeadIngester`.

**Cost.** The command takes up to 1.5 s longer while a node is unreachable.
