package tenant

import (
	"context"
	"errors"
	"maps"

	"ringlog/internal/bucket/document"
	"ringlog/internal/status"
)

// RepairSettings writes the settings anew if an object is missing or too old, with a version above every known one. If this
// Registry holds the newest version, as that of a running node does, nothing is lost. Otherwise it needs isConfirmed:
// it uses the pages that remain, and suspends the retention.
func (r *Registry) RepairSettings(ctx context.Context, isConfirmed bool) error {
	if err := r.Verify(ctx); err == nil {
		return status.Errorf(status.Conflict, "the settings are intact")
	} else if !errors.Is(err, document.ErrDamaged) {
		return err
	}
	// The root is read first, so that the PUT fails if any commit follows the listing.
	stored, err := r.root.Read(ctx, document.Snapshot[root]{})
	if err != nil {
		return err
	}
	version, pageKeys, err := r.readVersionBound(ctx)
	if err != nil {
		return err
	}
	t := &transaction{registryContent: *r.content.Load()}
	version = max(version, stored.Version, t.root.Version)
	if !t.root.Exists() || t.root.Version < version {
		if !isConfirmed {
			return NewUnconfirmedError("this rebuilds the settings from the %d pages that remain in the bucket. The tokens and overrides "+
				"of a missing page are lost, and an older page may restore a revoked token, so review both lists afterwards. "+
				"No line expires until 'ringlog admin tenant apply-retention'", len(pageKeys))
		}
		t = &transaction{}
		t.root.Value.Suspension = suspendedByRepair
		if stored.Value.AuthMode == AuthToken {
			t.root.Value.AuthMode = AuthToken
		}
		if err := r.readNewestPages(ctx, pageKeys, t); err != nil {
			return err
		}
	}
	// A page shows only the version before its own, which may have been committed too.
	t.root.Version = version + 1
	t.root.ETag = stored.ETag
	t.rewritePages()
	if _, err := r.uploadPages(ctx, t); err != nil {
		return err
	}
	committed, err := r.root.Write(ctx, t.root, t.root.Value)
	if err != nil {
		// The PUT may have applied nevertheless.
		if r.Verify(ctx) == nil {
			return r.Refresh(ctx)
		}
		return status.Errorf(status.Unavailable, "write the settings: %w", err)
	}
	r.finishCommit(ctx, &registryContent{root: committed, pages: t.pages})
	return nil
}

// readNewestPages fills t with the highest version of each page among keys. Concurrent writers may have left several
// pages of that version. They are merged, and a revocation in any of them holds.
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
		if err := r.readPage(ctx, pageReference{Key: key}, &stored); err != nil {
			return err
		}
		merged := t.editPage(index)
		maps.Copy(merged.Overrides, stored.Overrides)
		maps.Copy(merged.Retentions, stored.Retentions)
		for id, token := range stored.Tokens {
			if merged.Tokens[id].Revoked.IsZero() {
				merged.Tokens[id] = token
			}
		}
	}
	return nil
}
