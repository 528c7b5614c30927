package tenant

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/parallel"
)

// A cutoff also selects entries that no expiry has reached: those of an object that straddles it, and those that were unpublished.
// Nothing distinguishes them from late copies of removed ones. So the deletion of an expiry ends before the oldest stored entry that
// it would select, and a later copy returns. If the check fails, the expiry becomes no deletion.

const (
	// expiryCheckTimeout bounds how long the check delays a longer retention.
	expiryCheckTimeout = 45 * time.Second
	// maxConcurrentExpiryChecks bounds the calls of StoredEntries.FindHarmlessCutoff.
	maxConcurrentExpiryChecks = 32
)

// ErrNotStarted is the result of StoredEntries.Publish during Store.Start.
var ErrNotStarted = errors.New("the node has not started")

// StoredEntries searches the entries that a retention hides.
type StoredEntries struct {
	// Publish returns once the manifests have every entry that was acknowledged before the call.
	Publish func(ctx context.Context) error
	// FindHarmlessCutoff is that of compactor.Compactor.
	FindHarmlessCutoff func(ctx context.Context, tenant string, deletion model.Deletion) (int64, error)
}

// listNewDeletions returns those of the recorded expiries of tenant that no longer retention has followed yet.
func (c *registryContent) listNewDeletions(tenant string, expiries []model.Expiry) (deletions model.Deletions) {
	minVersion := max(c.getExpiredEntries(tenant).MinVersion, c.root.Value.MinExpiryVersion)
	for _, expiry := range expiries {
		if _, isUnknown := expiry.GetUnknownEnd(); !isUnknown && expiry.SettingsVersion >= minVersion {
			deletions = append(deletions, expiry.Deletion)
		}
	}
	return deletions
}

// checkExpiries returns the new deletions among expiries by tenant, shortened so that they select no stored entry.
func (r *Registry) checkExpiries(ctx context.Context, expiries map[string][]model.Expiry) (map[string]model.Deletions, error) {
	content, byTenant := r.content.Load(), map[string]model.Deletions{}
	for tenant := range expiries {
		if deletions := content.listNewDeletions(tenant, expiries[tenant]); len(deletions) > 0 {
			byTenant[tenant] = deletions
		}
	}
	if len(byTenant) == 0 || r.StoredEntries.Publish == nil {
		return nil, nil
	}
	checkCtx, cancel := context.WithTimeout(ctx, expiryCheckTimeout)
	defer cancel()
	publicationErr := r.StoredEntries.Publish(checkCtx)
	if errors.Is(publicationErr, ErrNotStarted) {
		return nil, publicationErr
	}
	tenants := slices.Sorted(maps.Keys(byTenant))
	checked := make([]model.Deletions, len(tenants))
	err := (parallel.Runner{}).RunTasks(len(tenants), maxConcurrentExpiryChecks, func(index int) error {
		tenant := tenants[index]
		for _, deletion := range byTenant[tenant] {
			// An entry with a later arrival would stay visible, but its resend would get another identity.
			searched, err := deletion, publicationErr
			if searched.ArrivalEnd = 0; err == nil {
				deletion.TimeRange.Max, err = r.StoredEntries.FindHarmlessCutoff(checkCtx, tenant, searched)
			}
			if err != nil {
				r.logger.Warn("cannot check which lines before the cutoff of an expiry are stored; the longer retention returns them, and any "+
					"late copy of the expired ones", "tenant", tenant, "error", err)
				continue
			}
			checked[index] = append(checked[index], deletion)
		}
		return ctx.Err()
	})
	for index, tenant := range tenants {
		byTenant[tenant] = checked[index]
	}
	return byTenant, err
}
