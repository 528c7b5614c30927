package tenant

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/model"
	"ringlog/internal/parallel"
	"ringlog/internal/wait"
)

// A cutoff also selects entries that no expiry has reached: those of an object that straddles it, and those that were unpublished.
// Nothing distinguishes them from late copies of removed ones. So the deletion of an expiry ends before the oldest stored entry that
// it would select, and a later copy returns. If the check fails, the expiry becomes no deletion.

const (
	// expiryCheckTimeout bounds how long the check delays a longer retention.
	expiryCheckTimeout = 45 * time.Second
	// maxConcurrentExpiryChecks bounds the calls of StoredEntries.FindHarmlessCutoff.
	maxConcurrentExpiryChecks = 32
	// A failed call of StoredEntries.Publish is repeated after a delay within these bounds.
	minPublicationDelay, maxPublicationDelay = 100 * time.Millisecond, 2 * time.Second
)

// forwardingDurationKey is the context key of change.forwardingDuration.
type forwardingDurationKey struct{}

// damageTimeoutKey is the context key of the time.Duration after which retryPublication ends on ErrStorageDamaged or
// bucket.ErrRejected. By default, it does not.
type damageTimeoutKey struct{}

// lateCopyDamageTimeout is that duration for HideLateCopies. It is not 0, since one read may be corrupt.
const lateCopyDamageTimeout = 500 * time.Millisecond

// ErrStorageDamaged marks a failure of StoredEntries.Publish that usually lasts until a repair.
var ErrStorageDamaged = errors.New("the storage is damaged")

// ErrNotStarted is the result of StoredEntries.Publish during Store.Start.
var ErrNotStarted = errors.New("the node has not started")

// StoredEntries searches the entries that a retention hides.
type StoredEntries struct {
	// Publish returns once the manifests have every entry that was acknowledged before the call.
	Publish func(ctx context.Context) error
	// FindHarmlessCutoff is that of compactor.Compactor.
	FindHarmlessCutoff func(ctx context.Context, tenant string, deletion model.Deletion) (int64, error)
	// MayHaveRemovals, if not nil, reports whether tenant has a readable manifest with a catalog.RemovalRecord.PurgedRange.
	MayHaveRemovals func(ctx context.Context, tenant string) bool
	// RecordRemovals, if not nil, is that of catalog.Store.
	RecordRemovals func(ctx context.Context, tenant string, readPurgeTime func(context.Context) (int64, error)) error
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

// listNewDeletionsByTenant omits the tenants for which listNewDeletions returns none.
func (c *registryContent) listNewDeletionsByTenant(expiries map[string][]model.Expiry) map[string]model.Deletions {
	byTenant := map[string]model.Deletions{}
	for tenant := range expiries {
		if deletions := c.listNewDeletions(tenant, expiries[tenant]); len(deletions) > 0 {
			byTenant[tenant] = deletions
		}
	}
	return byTenant
}

// checkExpiries returns the new deletions among expiries by tenant, shortened so that they select no stored entry.
func (r *Registry) checkExpiries(ctx context.Context, expiries map[string][]model.Expiry) (map[string]model.Deletions, error) {
	byTenant := r.content.Load().listNewDeletionsByTenant(expiries)
	if len(byTenant) == 0 || r.StoredEntries.Publish == nil {
		return nil, nil
	}
	forwardingDuration, _ := ctx.Value(forwardingDurationKey{}).(time.Duration)
	checkCtx, cancel := context.WithTimeout(ctx, expiryCheckTimeout-forwardingDuration)
	defer cancel()
	publicationErr := r.retryPublication(checkCtx)
	if errors.Is(publicationErr, ErrNotStarted) {
		return nil, publicationErr
	}
	findCutoff := func(tenant string, deletion model.Deletion) (int64, error) {
		if publicationErr != nil {
			return 0, publicationErr
		}
		// An entry with a later arrival would stay visible, but its resend would get another identity.
		deletion.ArrivalEnd = 0
		return r.StoredEntries.FindHarmlessCutoff(checkCtx, tenant, deletion)
	}
	byTenant, err := r.shortenDeletions(ctx, byTenant, findCutoff)
	if err != nil {
		return nil, err
	}
	return byTenant, r.removeUnusedDeletions(ctx, byTenant, findCutoff)
}

// removeUnusedDeletions makes room for added, by tenant, within maxExpiryDeletions. It removes the oldest deletions in whose range no
// entry is stored and no push is accepted, and whose late copies a later deletion of all streams hides. It keeps those of all streams,
// one of which may hide the entries of a previous owner.
func (r *Registry) removeUnusedDeletions(ctx context.Context, added map[string]model.Deletions,
	findCutoff func(tenant string, deletion model.Deletion) (int64, error),
) error {
	unusedArrivalEnds := map[string][]int64{}
	for tenant := range added {
		stored := r.content.Load().getExpiredEntries(tenant).Deletions
		kept, allStreams := omitReplacedDeletions(stored, added[tenant]...), model.Deletion{Query: model.AllStreamsQuery}
		minAccepted := r.content.Load().getMinAcceptedTimestamp(tenant, r.getTime())
		for _, deletion := range kept {
			if len(kept)+len(added[tenant])-len(unusedArrivalEnds[tenant]) <= maxExpiryDeletions {
				break
			}
			isCovered := slices.ContainsFunc(stored, func(later model.Deletion) bool {
				return later.HasSameSelectors(allStreams) && later.ArrivalEnd > deletion.ArrivalEnd && later.TimeRange.ContainsRange(deletion.TimeRange)
			})
			if !isCovered || deletion.TimeRange.Max >= minAccepted || deletion.HasSameSelectors(allStreams) {
				continue
			}
			if cutoff, err := findCutoff(tenant, deletion); err == nil && cutoff == deletion.TimeRange.Max {
				unusedArrivalEnds[tenant] = append(unusedArrivalEnds[tenant], deletion.ArrivalEnd)
			}
		}
	}
	if len(unusedArrivalEnds) == 0 {
		return nil
	}
	return r.update(ctx, func(t *transaction) error {
		for tenant, arrivalEnds := range unusedArrivalEnds {
			next := t.getExpiredEntries(tenant)
			next.Deletions = slices.DeleteFunc(slices.Clone(next.Deletions), func(deletion model.Deletion) bool {
				return slices.Contains(arrivalEnds, deletion.ArrivalEnd)
			})
			t.editPage(getPageIndex(tenant)).Expired[tenant] = next
		}
		return nil
	})
}

// HideLateCopies precedes the storing of entries of tenants that may be copies of expired ones. Once they are stored, checkExpiries
// would take them for entries that no expiry has reached. So it adds the deletions now, and leaves the expiries new.
//
// It needs no hold. While an expiry is new, the retention hides everything that its deletion selects, and pushes reject that.
func (r *Registry) HideLateCopies(ctx context.Context, tenants []string) error {
	if r.readExpiries == nil || len(tenants) == 0 {
		return nil
	}
	if err := r.lengtheningLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer r.lengtheningLock.Release(1)
	expiries, err := r.readExpiries(ctx, tenants, func(string) bool { return true })
	if err == nil {
		err = r.Refresh(ctx)
	}
	if err != nil {
		return err
	}
	// The retention may not hide the range of an expiry under clocks that were ahead.
	maxArrivalEnd := r.getTime().Add(2 * model.ExpiryArrivalMargin).UnixMicro()
	for tenant := range expiries {
		existing := r.content.Load().getExpiredEntries(tenant).Deletions
		expiries[tenant] = slices.DeleteFunc(slices.Clone(expiries[tenant]), func(expiry model.Expiry) bool {
			return expiry.Deletion.ArrivalEnd > maxArrivalEnd || slices.ContainsFunc(existing, func(deletion model.Deletion) bool {
				return deletion.HasSameSelectors(expiry.Deletion) && deletion.ArrivalEnd >= expiry.Deletion.ArrivalEnd &&
					deletion.TimeRange.ContainsRange(expiry.Deletion.TimeRange)
			})
		})
	}
	// The caller may be that repair, and every longer retention waits for lengtheningLock.
	deletions, err := r.checkExpiries(context.WithValue(ctx, damageTimeoutKey{}, lateCopyDamageTimeout), expiries)
	if err != nil || len(deletions) == 0 {
		return err
	}
	now := r.getTime()
	return r.update(ctx, func(t *transaction) error {
		for tenant := range deletions {
			t.appendNewDeletions(tenant, expiries[tenant], deletions[tenant], now)
		}
		return nil
	})
}

// retryPublication calls Publish until it succeeds, ctx ends or its damageTimeoutKey applies.
// Publish fails while the replicas catch up after a restart.
func (r *Registry) retryPublication(ctx context.Context) error {
	backoff := wait.Backoff{Min: minPublicationDelay, Max: maxPublicationDelay}
	damageTimeout, hasDamageTimeout := ctx.Value(damageTimeoutKey{}).(time.Duration)
	for startTime := time.Now(); ; {
		err := r.StoredEntries.Publish(ctx)
		needsRepair := errors.Is(err, ErrStorageDamaged) || errors.Is(err, bucket.ErrRejected)
		isDamageLasting := hasDamageTimeout && needsRepair && time.Since(startTime) >= damageTimeout
		if err == nil || errors.Is(err, ErrNotStarted) || isDamageLasting || !wait.Sleep(ctx, backoff.Next()) {
			return err
		}
	}
}

// shortenDeletions ends each deletion of byTenant at the result of findCutoff, and omits those for which that fails.
func (r *Registry) shortenDeletions(ctx context.Context, byTenant map[string]model.Deletions,
	findCutoff func(tenant string, deletion model.Deletion) (int64, error),
) (map[string]model.Deletions, error) {
	tenants := slices.Sorted(maps.Keys(byTenant))
	checked := make([]model.Deletions, len(tenants))
	err := (parallel.Runner{}).RunTasks(len(tenants), maxConcurrentExpiryChecks, func(index int) error {
		tenant := tenants[index]
		for _, deletion := range byTenant[tenant] {
			cutoff, err := findCutoff(tenant, deletion)
			if err != nil {
				r.logger.Warn("cannot check which lines before the cutoff of an expiry are stored; the longer retention returns them, and any "+
					"late copy of the expired ones", "tenant", tenant, "error", err)
				continue
			}
			deletion.TimeRange.Max = cutoff
			checked[index] = append(checked[index], deletion)
		}
		return ctx.Err()
	})
	for index, tenant := range tenants {
		byTenant[tenant] = checked[index]
	}
	return byTenant, err
}
