# A cached manifest returned deleted lines

**Found by** an independent tester (a model), who repeated public bug reports about other log stores.

**Symptom.** A retention was shortened, applied by `admin compact`, and lengthened again. For up to a minute, nodes that had
answered a query before returned the deleted lines, and others did not.

**Cause.** Queries hide expired lines by the retention, so an expiry invalidates no cache. A longer retention exposed the
removed objects that a cached root still listed.

**Fix.** A new version of the settings invalidates all cached roots of the node.

**Test.** `TestChangedSettingsInvalidateCachedManifests`.

**Cost.** Two GETs for each tenant that a node searches, after each change of the settings.
