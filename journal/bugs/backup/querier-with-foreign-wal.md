# A querier with another cluster's WAL stopped a restored cluster

**How it showed.** A crashed ingester of the original joined a restored copy with `--roles querier` and its old directory. It
reported an unflushed WAL, so the recovery waited for it, and every query got 503. Both remedies in the message failed: as an
ingester it was refused, and `declare-lost` refuses a running node.

**Cause.** Only a node with the ingester role checked who owns its directory, but every node reports a WAL in it.

**Fix.** Every node checks the owner, and exits on a conflict. Ignoring the WAL would also have ended the 503, but the node would
then share the directory's key and disk cache with its owner.
