package tenant

import (
	"context"
	"errors"
	"maps"
	"slices"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/document"
	"ringlog/internal/status"
)

// RepairSettings writes the settings anew if an object is missing, corrupt or too old, with a version above every known
// one. If this Registry holds the newest version, as that of a running node does, nothing is lost. Otherwise it
// needs isConfirmed: it uses the pages that remain, suspends the retention, and requires ConfirmTokens.
func (r *Registry) RepairSettings(ctx context.Context, isConfirmed bool) error {
	if err := r.Verify(ctx); err == nil {
		return status.Errorf(status.Conflict, "the settings are intact")
	} else if !errors.Is(err, document.ErrDamaged) {
		return err
	}
	// The root is read first, so that the PUT fails if any commit follows the listing.
	stored, err := r.readDamagedRoot(ctx)
	if err != nil {
		return err
	}
	version, pageKeys, err := r.readVersionBound(ctx)
	if err != nil {
		return err
	}
	if err := r.checkPageFormats(ctx, pageKeys); err != nil {
		return err
	}
	marker, err := r.readMarker(ctx)
	if err != nil {
		return err
	}
	t := &transaction{registryContent: *r.content.Load(), registry: r}
	version = max(version, stored.Version, t.root.Version)
	isIncomplete := !t.root.Exists() || t.root.Version < version || r.root.CheckHash(marker, t.root) != nil
	if isIncomplete {
		t = &transaction{registry: r}
		t.root.Value.Suspension, t.root.Value.AuthMode = suspendedByRepair, AuthToken
		if stored.Version == version && r.root.CheckHash(marker, stored) == nil && stored.Value.AuthMode == AuthHeader {
			t.root.Value.AuthMode = AuthHeader
		}
		if !isConfirmed {
			return NewUnconfirmedError("first try the command through each node that has run since before the damage, since one with the newest "+
				"settings loses nothing. Otherwise this rebuilds the settings from the %d pages that remain in the bucket. The delete requests, tokens and overrides "+
				"of a missing or corrupt page are lost, and an older page may restore a revoked token, so review both lists afterwards. "+
				"Requests with a stored token get 503 until 'ringlog admin token confirm'. "+
				"The authentication mode will be %s. No line expires until 'ringlog admin tenant apply-retention'", len(pageKeys), t.root.Value.AuthMode)
		}
		if err := r.readNewestPages(ctx, pageKeys, t); err != nil {
			return err
		}
		if err := r.restoreExpiryCopy(ctx, t); err != nil {
			return err
		}
		t.root.Value.HasUnconfirmedTokens = t.hasValidToken()
	}
	// The root may be missing, corrupt, or from before the upgrade.
	storedFormat := max(stored.Value.Format, marker.Payload.Format)
	for _, remaining := range t.pages {
		storedFormat = max(storedFormat, remaining.Format)
	}
	if err := r.checkConversion(storedFormat); err != nil {
		return err
	}
	if isIncomplete {
		if err := r.restoreCutoffs(ctx, t, stored.Value, version); err != nil {
			return status.Errorf(status.Unavailable, "the settings are not repaired; repeat the command: %w", err)
		}
	}
	return r.commitRepair(ctx, t, stored.ETag, version)
}

// checkPageFormats fails if a later release has written a page among keys, which a repair would delete.
func (r *Registry) checkPageFormats(ctx context.Context, keys []string) error {
	for _, key := range keys {
		if err := r.readPage(ctx, pageReference{Key: key}, new(page)); err != nil && !errors.Is(err, document.ErrDamaged) {
			return err
		}
	}
	return nil
}

// readDamagedRoot returns a corrupt root as an empty one with its ETag.
func (r *Registry) readDamagedRoot(ctx context.Context) (document.Snapshot[root], error) {
	lenient := r.root
	lenient.Codec.Decode = func(data []byte) (root, uint64, error) {
		value, version, err := rootCodec.Decode(data)
		if errors.Is(err, document.ErrDamaged) {
			return root{}, 0, nil
		}
		return value, version, err
	}
	return lenient.Read(ctx, document.Snapshot[root]{})
}

// CompleteCopy makes the settings readable in a copy of a bucket whose pages were copied later than its root. It keeps
// the pages of that root if the copy has them all, and otherwise takes the newest. No node may use the copy.
func (r *Registry) CompleteCopy(ctx context.Context) error {
	damageErr := r.Verify(ctx)
	if !errors.Is(damageErr, document.ErrDamaged) {
		return damageErr
	}
	marker, err := r.readMarker(ctx)
	if err != nil {
		return err
	}
	stored, err := r.readDamagedRoot(ctx)
	if err != nil {
		return err
	}
	// The marker is copied before the root.
	if stored.Version < max(1, marker.Version) || r.root.CheckHash(marker, stored) != nil {
		return damageErr
	}
	version, pageKeys, err := r.readVersionBound(ctx)
	if err != nil {
		return err
	}
	t := &transaction{}
	content, err := r.readPages(ctx, stored, &registryContent{})
	if errors.Is(err, document.ErrDamaged) {
		t.root = stored
		// An earlier copy to this bucket may have left pages that the root has dropped.
		err = r.readNewestPages(ctx, slices.DeleteFunc(pageKeys, func(key string) bool {
			index, pageVersion, _ := parsePageKey(key)
			return pageVersion <= stored.Version && key != stored.Value.Pages[index].Key
		}), t)
	} else if err == nil {
		t.registryContent = *content
	}
	if err != nil {
		return err
	}
	for index, reference := range stored.Value.Pages {
		if t.pages[index].Version < reference.Version {
			return damageErr
		}
	}
	return r.commitRepair(ctx, t, stored.ETag, max(version, stored.Version))
}

// SuspendUnrecordedRetentions records placeholderRetention in a copy of a bucket, unless the copy records the files of all nodes of
// the original. The nodes of the copy may have other files, which cannot shorten that before ApplyRetentions. The overrides apply as they
// do in the original. It reports whether the files do not apply.
func (r *Registry) SuspendUnrecordedRetentions(ctx context.Context) (isSuspended bool, err error) {
	placeholder := retentionTable{defaultTenantKey: placeholderRetention}
	err = r.update(ctx, func(t *transaction) error {
		suspension := t.root.Value.Suspension
		if suspension == suspendedByUpgrade || suspension == "" && len(t.getRecordedRetentions()) == 0 {
			edited := t.editPage(retentionPageIndex)
			edited.Retentions, edited.ProposedRetentions, t.root.Value.Suspension = placeholder, nil, ""
		}
		isSuspended = suspension != "" || maps.Equal(t.getRecordedRetentions(), placeholder)
		return nil
	})
	return isSuspended, err
}

// commitRepair replaces the root that has etag by t. version is the highest one that is known to have existed.
func (r *Registry) commitRepair(ctx context.Context, t *transaction, etag bucket.ETag, version uint64) error {
	// The new pages show no more than version, so an interrupted repair leaves the evidence as it was.
	t.root.Version, t.root.ETag = version, etag
	t.rewritePages()
	if _, err := r.uploadPages(ctx, t); err != nil {
		return err
	}
	// The root skips a version: a page shows only the version before its own, which may have been committed too.
	t.root.Version++
	t.root.Value.Version++
	committed, err := r.root.Write(ctx, t.root, t.root.Value)
	if err != nil {
		// The PUT may have applied nevertheless.
		if r.Verify(ctx) == nil {
			return r.Refresh(ctx)
		}
		return status.Errorf(status.Unavailable, "write the settings: %w", err)
	}
	return r.finishCommit(ctx, &registryContent{root: committed, pages: t.pages})
}

// readNewestPages fills t with the highest version of each page among keys. Concurrent writers may have left several
// pages of that version. They are merged, and a revocation in any of them holds. A corrupt page counts as missing.
func (r *Registry) readNewestPages(ctx context.Context, keys []string, t *transaction) error {
	var newestVersions [pageCount]uint64
	for _, key := range keys {
		index, version, _ := parsePageKey(key)
		newestVersions[index] = max(newestVersions[index], version)
	}
	for _, key := range keys {
		index, version, _ := parsePageKey(key)
		if version < newestVersions[index] {
			continue
		}
		var stored page
		if err := r.readPage(ctx, pageReference{Key: key}, &stored); errors.Is(err, document.ErrDamaged) {
			continue
		} else if err != nil {
			return err
		}
		merged := t.editPage(index)
		merged.header, merged.Changes.MaxEvictedVersion = stored.header, version
		merged.Changes.copyRemovalRecords(stored.Changes, version)
		maps.Copy(merged.Overrides, stored.Overrides)
		maps.Copy(merged.Retentions, stored.Retentions)
		for tenant, lifecycle := range stored.Lifecycles {
			merged.Lifecycles[tenant] = merged.Lifecycles[tenant].mergeLifecycle(lifecycle)
		}
		for tenant, expired := range stored.Expired {
			// Imports are exempt from the deletions of the committed page, and so from those with a lower ArrivalEnd.
			kept := merged.Expired[tenant]
			if other := kept.Deletions; len(other) == 0 ||
				len(expired.Deletions) > 0 && expired.Deletions.GetLastArrivalEnd() < other.GetLastArrivalEnd() {
				kept, expired = expired, kept
			}
			kept.addFloors(expired.Floors...)
			merged.Expired[tenant] = kept
		}
		for id, token := range stored.Tokens {
			if merged.Tokens[id].Revoked.IsZero() {
				merged.Tokens[id] = token
			}
		}
	}
	return nil
}
