# A version marker that was restored by hand hid flushed lines

**Found by** two independent testers (models), on the storage fixes.

**How it showed.** `versions/manifests/T` was corrupt during two flushes, and the operator then restored its latest intact version. Queries answered 200 with
100 of 300 lines, for 38 s and 60 s.

**Cause.** The sections of a tenant with a damaged manifest are deferred, and only its version marker recorded that. A corrupt marker recorded
nothing, so the restored one showed a complete manifest.

**Fix.** If the marker is corrupt, the root records the deferral: it gets a new version, with that number in `deferral_version`. Every marker from before is
below that version, so queries get 503 until the deferred sections are published. The root advances by one version at most while it cannot be
marked. One that was rolled back therefore cannot overtake its marker.

Replacing the corrupt marker was rejected: a later restore would overwrite that record too, and the new marker would vouch for an unverified root.
Leaving the level-0 object unpublished would let one tenant's damage stop ring changes again.

**Tests.** `TestRestoredVersionMarkerOmitsNoDeferredSection`, the case "versions/manifests/ restore" of `TestDamagedManifestDelaysNoLevel0ObjectAndLosesNoSection`,
and `TestDeferralBesideACorruptVersionMarkerHidesNoRollbackOfTheRoot`.

**Cost.** One more field in a root of format 3. If the root is damaged too, neither object can record anything, so restoring both still needs the rebuild that
[Guarantees](../../../docs/guarantees.md) asks for.
