# Nodes returned the lines of an abandoned object

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** 9 s after `abandon-object`, some nodes returned the object's lines, and others did not.

**Cause.** Only a failed read of the object made a node read the manifest again, and a node that had cached the object made none.

**Fix.** The abandonment of a tenant's data object invalidates the cached manifests of all nodes, as a rebuild does.

**Cost.** One write of the ring, after which nodes read the manifests again. If that write fails, the command gets 503 although the object
is abandoned, and cached manifests last for up to a minute.

**Tests.** `TestAbandonmentInvalidatesTheCachedManifests`.
