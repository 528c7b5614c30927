package tenant

import (
	"context"
	"maps"
	"slices"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/status"
	"ringlog/internal/wait"
)

// A replica or a writer that has missed an expiry can publish a copy of the expired entries at any later time. The retention hides
// that copy, but a longer one would return it. So the commit that lengthens a retention also stores a deletion for each expiry: it
// selects the entries up to the expiry's cutoff that were pushed before this commit.
//
// No clock decides "before". A distributor that has the longer retention has the deletion too, and gives each entry in its range
// a last arrival that the deletion spares (block.Exclusions.ExemptEntries). Any ArrivalEnd is therefore safe.
//
// The cutoffs are in the manifests, so the change takes three steps: commit root.ExpiryHold, under which no expiry commits; read
// the manifests, and check their cutoffs (expiry_check.go); and commit the change, if that hold is still in place.

// A manifest that is damaged, was rebuilt after damage, or was last written by the first release does not show what has
// expired (model.NewUnknownExpiry). A longer retention then deletes nothing, and returns late copies of expired entries.

const (
	// maxExpiryDeletions is the count of a tenant's deletions from which unused ones are removed, or else new stream retentions are
	// refused. No deletion is omitted for it, so the count can exceed it.
	maxExpiryDeletions = 512
	// expiryHoldTimeout is the time after which a hold counts as abandoned. Removing one early only makes its change start again.
	expiryHoldTimeout = 10 * time.Minute
	// An expiry reads the settings up to holdPollCount more times for the end of a hold, with delays within these bounds.
	holdPollCount                      = 6
	minHoldPollDelay, maxHoldPollDelay = 50 * time.Millisecond, time.Second
)

// ExpiryReader returns the expiries of those selected tenants that have any. That of a damaged manifest is unknown. Unless
// namedTenants is nil, it has all selected tenants. No other expiry can then commit without reading the retention again.
type ExpiryReader func(ctx context.Context, namedTenants []string, isSelected func(tenant string) bool) (map[string][]model.Expiry, error)

// expiredEntries describes what had expired of a tenant when its retention was lengthened.
type expiredEntries struct {
	// Deletions is in ascending order of ArrivalEnd.
	Deletions model.Deletions `json:"deletions,omitempty"`
	// Unchecked follows Deletions in that order. It is explained in expiry_repair.go.
	Unchecked model.Deletions `json:"-"`
	// MinVersion is the least model.Expiry.SettingsVersion that may still become a deletion. A longer retention has followed each
	// earlier expiry, so its range may have unexpired entries.
	MinVersion uint64 `json:"min_version"`
}

func (c *registryContent) getExpiredEntries(tenant string) expiredEntries {
	return c.pages[getPageIndex(tenant)].Expired[tenant]
}

// GetExpiryDeletions returns, as last read, the deletions from which a push must exempt its entries. The caller gets the
// retention first.
func (r *Registry) GetExpiryDeletions(tenant string) model.Deletions {
	expired := r.content.Load().getExpiredEntries(tenant)
	return append(slices.Clip(expired.Deletions), expired.Unchecked...)
}

// appendDeletion raises the ArrivalEnd of added to keep the order of e.Deletions, which it replaces. If HideLateCopies has added the
// same expiry, that deletion keeps its ArrivalEnd: the identity of an import depends on it, and a repair restores it from the manifest.
func (e *expiredEntries) appendDeletion(added model.Deletion) {
	if index := slices.IndexFunc(e.Deletions, func(earlier model.Deletion) bool {
		return earlier.HasSameSelectors(added) && earlier.ArrivalEnd == added.ArrivalEnd
	}); index >= 0 {
		e.Deletions = slices.Clone(e.Deletions)
		e.Deletions[index].TimeRange = e.Deletions[index].TimeRange.Union(added.TimeRange)
		return
	}
	added.ArrivalEnd = max(added.ArrivalEnd, e.Deletions.GetLastArrivalEnd()+1)
	e.Deletions, e.Unchecked = append(omitReplacedDeletions(e.Deletions, added), added), nil
}

// getMinAcceptedTimestamp returns the timestamp before which a push of tenant is rejected at now, whatever its stream.
func (c *registryContent) getMinAcceptedTimestamp(tenant string, now time.Time) int64 {
	return now.Add(-c.getRetentionPolicy(tenant).getLongestPeriod()).UnixNano()
}

// checkDeletionLimit fails if removeUnusedDeletions must keep maxExpiryDeletions of tenant. Each list of stream retentions can add a
// deletion for each of its rules.
func (c *registryContent) checkDeletionLimit(tenant string, now time.Time) error {
	minAccepted, keptCount := c.getMinAcceptedTimestamp(tenant, now), 0
	for _, deletion := range c.getExpiredEntries(tenant).Deletions {
		if deletion.TimeRange.Max >= minAccepted {
			keptCount++
		}
	}
	if keptCount < maxExpiryDeletions {
		return nil
	}
	return status.Errorf(status.Conflict, "tenant %q has %d records of lines that expired under earlier rules, and the limit is %d; until its longest "+
		"retention has passed the oldest of those lines, retention_stream can only be kept or unset", tenant, keptCount, maxExpiryDeletions)
}

// omitReplacedDeletions returns a copy of deletions without those that one of added contains.
func omitReplacedDeletions(deletions model.Deletions, added ...model.Deletion) model.Deletions {
	return slices.DeleteFunc(slices.Clone(deletions), func(earlier model.Deletion) bool {
		return slices.ContainsFunc(added, func(later model.Deletion) bool {
			return earlier.HasSameSelectors(later) && later.TimeRange.ContainsRange(earlier.TimeRange)
		})
	})
}

// tenantSet has an element for defaultTenantKey, and one for each tenant whose membership differs from that.
type tenantSet map[string]bool

func (s tenantSet) containsTenant(tenant string) bool {
	if isMember, isNamed := s[tenant]; isNamed {
		return isMember
	}
	return s[defaultTenantKey]
}

// findLengthenedTenants returns the tenants whose retention is longer in t than in previous, or nil if there is none.
func (t *transaction) findLengthenedTenants(previous *registryContent) tenantSet {
	isLengthened := func(tenant string) bool {
		before, after := previous.getRetentionPolicy(tenant), t.getRetentionPolicy(tenant)
		// Any change of the rules may lengthen the retention of some stream.
		return after.defaultPeriod > before.defaultPeriod || after.streams != before.streams
	}
	tenants := tenantSet{defaultTenantKey: isLengthened(defaultTenantKey)}
	for _, tenant := range t.listAffectedTenants(previous) {
		if isMember := isLengthened(tenant); isMember != tenants[defaultTenantKey] {
			tenants[tenant] = isMember
		}
	}
	if len(tenants) == 1 && !tenants[defaultTenantKey] {
		return nil
	}
	return tenants
}

// expiryReading is the call of the ExpiryReader for tenants, which begins after the commit of hold.
type expiryReading struct {
	hold     pendingFence
	tenants  tenantSet
	expiries map[string][]model.Expiry
	// deletions is the result of checkExpiries.
	deletions map[string]model.Deletions
}

// prepareLengthening completes t, which lengthens the retentions of tenants. If that needs a reading other than finished, which
// may be nil, it returns that instead.
func (r *Registry) prepareLengthening(t *transaction, tenants tenantSet, finished *expiryReading) (required *expiryReading) {
	switch next := &t.root.Value; {
	case r.readExpiries == nil:
		next.MinExpiryVersion = t.root.Version + 1
	case finished == nil || finished.hold != next.ExpiryHold || !maps.Equal(finished.tenants, tenants):
		hold := next.ExpiryHold.addTenants(tenants, t.root.Version+1)
		if next.ExpiryHold.coversTenant(hold.Tenant) {
			hold = next.ExpiryHold
		}
		return &expiryReading{hold: hold, tenants: tenants}
	default:
		next.ExpiryHold = pendingFence{}
		for tenant, expiries := range finished.expiries {
			t.addExpiryDeletions(tenant, expiries, finished.deletions[tenant], r.getTime())
		}
	}
	t.root.Value.PendingFence = t.root.Value.PendingFence.addTenants(tenants, t.root.Version+1)
	r.lengthenedVersion.Store(t.root.Version + 1)
	return nil
}

// updateWithExpiries is update for a change that lengthens a retention. Other changes proceed while it reads the manifests.
func (r *Registry) updateWithExpiries(ctx context.Context, modify func(*transaction) error) error {
	if err := r.lengtheningLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer r.lengtheningLock.Release(1)
	reading, err := r.commitChange(ctx, modify, nil)
	for ; err == nil && reading != nil; reading, err = r.commitChange(ctx, modify, reading) {
		if err = r.runReading(ctx, reading); err != nil {
			return status.Errorf(status.Unavailable, "the longer retention is not stored; repeat the change: %w", err)
		}
	}
	return err
}

func (r *Registry) runReading(ctx context.Context, reading *expiryReading) (err error) {
	var namedTenants []string
	if !reading.tenants[defaultTenantKey] {
		namedTenants = slices.DeleteFunc(slices.Collect(maps.Keys(reading.tenants)), func(tenant string) bool { return tenant == defaultTenantKey })
	}
	if reading.expiries, err = r.readExpiries(ctx, namedTenants, reading.tenants.containsTenant); err != nil {
		return err
	}
	reading.deletions, err = r.checkExpiries(ctx, reading.expiries)
	return err
}

// addExpiryDeletions is appendNewDeletions that also makes all of expiries old.
func (t *transaction) addExpiryDeletions(tenant string, expiries []model.Expiry, deletions model.Deletions, now time.Time) {
	t.appendNewDeletions(tenant, expiries, deletions, now)
	next := t.getExpiredEntries(tenant)
	next.MinVersion = max(next.MinVersion, t.root.Version+1)
	for _, expiry := range expiries {
		if _, isUnknown := expiry.GetUnknownEnd(); !isUnknown {
			// A restored manifest may be newer than the settings.
			next.MinVersion = max(next.MinVersion, expiry.SettingsVersion+1)
		}
	}
	t.editPage(getPageIndex(tenant)).Expired[tenant] = next
}

// appendNewDeletions adds each of deletions that belongs to a new one of expiries. The deletions of stream retentions cover all
// arrivals until now.
func (t *transaction) appendNewDeletions(tenant string, expiries []model.Expiry, deletions model.Deletions, now time.Time) {
	next, newDeletions := t.getExpiredEntries(tenant), t.listNewDeletions(tenant, expiries)
	for _, added := range deletions {
		if !slices.ContainsFunc(newDeletions, added.HasSameSelectors) {
			continue
		}
		if !added.HasSameSelectors(model.Deletion{Query: model.AllStreamsQuery}) {
			// A distributor of the previous release accepts the entries that a stream retention hides.
			added.ArrivalEnd = max(added.ArrivalEnd, now.UnixMicro())
		}
		next.appendDeletion(added)
		t.editPage(getPageIndex(tenant)).Expired[tenant] = next
	}
}

// waitUntilExpiryIsAllowed returns nil once the settings, which the caller has just read, have no hold for tenant.
func (r *Registry) waitUntilExpiryIsAllowed(ctx context.Context, tenant string) error {
	backoff := wait.Backoff{Min: minHoldPollDelay, Max: maxHoldPollDelay}
	for pollCount := 0; r.content.Load().root.Value.ExpiryHold.coversTenant(tenant); pollCount++ {
		if pollCount == holdPollCount || !wait.Sleep(ctx, backoff.Next()) {
			return status.Errorf(status.Unavailable, "a change that lengthens the retention is unfinished; "+
				"no line expires until it is finished or repeated, or for %s", expiryHoldTimeout)
		}
		if err := r.Refresh(ctx); err != nil {
			return err
		}
	}
	return nil
}

// removeAbandonedHolds removes, on the settings' owner, each hold that lasts for expiryHoldTimeout.
func (s *Store) removeAbandonedHolds(ctx context.Context, cluster Cluster) {
	var hold pendingFence
	var firstSeen time.Time
	for wait.Sleep(ctx, expiryHoldTimeout/100) {
		if current := s.content.Load().root.Value.ExpiryHold; current != hold {
			hold, firstSeen = current, time.Now()
		}
		if hold.Version == 0 || time.Since(firstSeen) < expiryHoldTimeout || !cluster.IsSettingsOwner() {
			continue
		}
		if err := s.update(ctx, func(t *transaction) error {
			if t.root.Value.ExpiryHold == hold {
				t.root.Value.ExpiryHold = pendingFence{}
			}
			return nil
		}); err != nil && ctx.Err() == nil {
			s.reportReloadError("bucket", err)
		}
	}
}
