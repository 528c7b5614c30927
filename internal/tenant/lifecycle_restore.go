package tenant

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
)

// In the changeHistory, these precede the ID of a request that RemoveExpiredRequests has removed, or RestartDeleteRequests has extended.
const (
	forgottenSettingPrefix = "delete_request_forgotten_"
	restartedSettingPrefix = "delete_request_restarted_"
)

func (c *registryContent) hasRecordedChange(tenant, name string) bool {
	return c.pages[getPageIndex(tenant)].Changes.Versions[tenant+"/"+name] != 0
}

// mergeLifecycle returns the requests of both, each in its later stage, and the stricter state.
func (l Lifecycle) mergeLifecycle(later Lifecycle) Lifecycle {
	if l.State == StateDeleted {
		return l
	}
	if later.State == StateDeleted {
		return later
	}
	merged := Lifecycle{cmp.Or(l.State, later.State), slices.Clone(l.DeleteRequests)}
	for _, request := range later.DeleteRequests {
		if index := merged.findRequest(request.ID); index < 0 {
			merged.DeleteRequests = append(merged.DeleteRequests, request)
		} else if request.IsIrrevocable {
			request.Query = cmp.Or(request.Query, merged.DeleteRequests[index].Query)
			merged.DeleteRequests[index] = request
		} else {
			merged.DeleteRequests[index].End = request.End // A repetition may have extended it.
		}
	}
	return merged
}

// ListTenantsWithNewOwner returns the tenants that were deleted, or resumed after a deletion, between earlier and r, both as last read.
func (r *Registry) ListTenantsWithNewOwner(earlier *Registry) (tenants []string) {
	for tenant, lifecycle := range r.content.Load().selectLifecycles(func(DeleteRequest) bool { return true }) {
		previous := earlier.GetLifecycle(tenant)
		if lifecycle.GetTenantDeletionID() != previous.GetTenantDeletionID() || previous.State == StateDeleted && lifecycle.State != StateDeleted {
			tenants = append(tenants, tenant)
		}
	}
	return tenants
}

// LaterSettings is the settings of a backup, and a later version of them.
type LaterSettings struct {
	backup, later *registryContent
	// backupTime is the time from which on a request may be too new for backup.
	backupTime time.Time
}

// NewLaterSettings returns an error unless later is at least as new as backup, both as last read. A move or a restore changes the
// cluster's ID. Without isSameCluster, later must therefore have all tokens of backup, and one of those or isDescendant must prove
// its origin. backup is expected to have each request that was created before backupTime, and not removed.
func NewLaterSettings(backup, later *Registry, backupTime time.Time, isSameCluster, isDescendant bool) (*LaterSettings, error) {
	s := &LaterSettings{backup.content.Load(), later.content.Load(), backupTime}
	if !s.later.root.Exists() {
		return nil, errors.New("there is no object " + rootKey)
	}
	for index := 0; index < pageCount && !isSameCluster; index++ {
		for id := range s.backup.pages[index].Tokens {
			if _, isDescendant = s.later.findToken(id); !isDescendant {
				return nil, fmt.Errorf("it belongs to another cluster, which lacks the backup's token %s", id)
			}
		}
	}
	if !isSameCluster && !isDescendant {
		return nil, errors.New("it belongs to another cluster, and nothing shows a move or a restore from that of the backup")
	}
	if s.later.root.Version < s.backup.root.Version {
		return nil, fmt.Errorf("it is older than the backup: its settings have version %d, and the backup's %d", s.later.root.Version, s.backup.root.Version)
	}
	for tenant, lifecycle := range s.backup.selectLifecycles(func(DeleteRequest) bool { return true }) {
		if err := s.later.getLifecycle(tenant).checkNotOlder(lifecycle); err != nil {
			return nil, fmt.Errorf("it is older than the backup: for tenant %q, %w", tenant, err)
		}
	}
	for tenant, lifecycle := range s.later.selectLifecycles(func(DeleteRequest) bool { return true }) {
		for _, request := range lifecycle.DeleteRequests {
			if s.backup.hasRecordedChange(tenant, canceledSettingPrefix+request.ID) && s.backup.getLifecycle(tenant).findRequest(request.ID) < 0 {
				return nil, fmt.Errorf("it is older than the backup: for tenant %q, it lacks the cancellation of delete request %s", tenant, request.ID)
			}
		}
	}
	return s, nil
}

// checkNotOlder returns an error if l has a request in an earlier stage than backup, and so descends from an earlier copy.
func (l Lifecycle) checkNotOlder(backup Lifecycle) error {
	deletionID := backup.GetTenantDeletionID()
	switch laterID := l.GetTenantDeletionID(); {
	case laterID == "" || deletionID == "":
	case laterID == deletionID && l.State == StateDeleted && backup.State != StateDeleted:
		return fmt.Errorf("it lacks the resumption after deletion %s", deletionID)
	case laterID != deletionID && l.DeleteRequests[0].Created.Before(backup.DeleteRequests[0].Created):
		return fmt.Errorf("its deletion %s precedes the backup's deletion %s", laterID, deletionID)
	}
	// A repetition only extends a request. ResumeTenant shortens that of the tenant's deletion.
	for _, request := range backup.DeleteRequests {
		if index := l.findRequest(request.ID); index >= 0 && request.ID != deletionID && l.DeleteRequests[index].End < request.End {
			return fmt.Errorf("its delete request %s ends earlier", request.ID)
		}
	}
	return nil
}

// isOmitted reports whether the later settings lack request, a cancelable one of the backup, and show neither that it was processed
// nor that a deletion of tenant has replaced it.
func (s *LaterSettings) isOmitted(tenant string, request DeleteRequest) bool {
	later := s.later.getLifecycle(tenant)
	isReplaced := later.GetTenantDeletionID() != "" && later.GetTenantDeletionID() != s.backup.getLifecycle(tenant).GetTenantDeletionID()
	return !request.IsIrrevocable && !isReplaced && later.findRequest(request.ID) < 0 && !s.later.hasRecordedChange(tenant, forgottenSettingPrefix+request.ID)
}

// ListUnexplainedRequests returns, by tenant, the IDs of the requests that ReapplyDeletions removes without a record of their cancellation.
// The later settings may have lost such a request or that record in a repair, have evicted the record, or descend from an earlier copy.
func (s *LaterSettings) ListUnexplainedRequests() map[string][]string {
	idsByTenant := map[string][]string{}
	for tenant, lifecycle := range s.backup.selectLifecycles(func(request DeleteRequest) bool { return !request.IsIrrevocable }) {
		for _, request := range lifecycle.DeleteRequests {
			if s.isOmitted(tenant, request) && !s.later.hasRecordedChange(tenant, canceledSettingPrefix+request.ID) {
				idsByTenant[tenant] = append(idsByTenant[tenant], request.ID)
			}
		}
	}
	return idsByTenant
}

// mayBeCanceled reports whether request, one of the later settings, precedes the backup, which lacks it for an unknown reason. The later
// settings may then descend from a copy that was made before its cancellation: earlier releases record none, and records are evicted.
func (s *LaterSettings) mayBeCanceled(tenant string, request DeleteRequest) bool {
	backup := s.backup.getLifecycle(tenant)
	return request.Created.Before(s.backupTime) && backup.State != StateDeleted && backup.findRequest(request.ID) < 0 &&
		request.ID != s.later.getLifecycle(tenant).GetTenantDeletionID() && !s.backup.hasRecordedChange(tenant, forgottenSettingPrefix+request.ID)
}

// ListPossiblyCanceledRequests returns, by tenant, the IDs of the later requests that ReapplyDeletions does not add, because they may have
// been canceled before the backup.
func (s *LaterSettings) ListPossiblyCanceledRequests() map[string][]string {
	idsByTenant := map[string][]string{}
	for tenant, lifecycle := range s.later.selectLifecycles(func(DeleteRequest) bool { return true }) {
		for _, request := range lifecycle.DeleteRequests {
			if s.mayBeCanceled(tenant, request) {
				idsByTenant[tenant] = append(idsByTenant[tenant], request.ID)
			}
		}
	}
	return idsByTenant
}

// copyRemovalRecords adds the records of source that tell why a delete request was removed, with versions of at most maxVersion.
func (h *changeHistory) copyRemovalRecords(source changeHistory, maxVersion uint64) {
	for key, version := range source.Versions {
		if isRemovalRecord(key) && h.Versions[key] == 0 {
			h.Versions[key] = min(version, maxVersion)
		}
	}
}

func isRemovalRecord(key string) bool {
	return strings.Contains(key, "/"+canceledSettingPrefix) || strings.Contains(key, "/"+forgottenSettingPrefix)
}

// MayLackRequest reports whether tenant, unless it is deleted anyway, may have made a delete request after the backup that the later
// settings have forgotten, or whose query they have erased. age is the time between both.
func (s *LaterSettings) MayLackRequest(tenant string, age time.Duration) bool {
	backup, later := s.backup.getLifecycle(tenant), s.later.getLifecycle(tenant)
	if deletionID := later.GetTenantDeletionID(); backup.State == StateDeleted || deletionID != "" && deletionID != backup.GetTenantDeletionID() {
		return false
	}
	if slices.ContainsFunc(later.DeleteRequests, func(request DeleteRequest) bool {
		return request.isErased() && backup.findRequest(request.ID) < 0
	}) {
		return true
	}
	for setting, version := range s.later.pages[getPageIndex(tenant)].Changes.Versions {
		if id, isForgotten := strings.CutPrefix(setting, tenant+"/"+forgottenSettingPrefix); isForgotten && version > s.backup.root.Version && backup.findRequest(id) < 0 {
			return true
		}
	}
	// That record may be evicted, and earlier releases write none. Under the later retention, the lines of a forgotten request have expired.
	laterPeriod := s.later.getRetentionPolicy(tenant).getLongestPeriod()
	return age-requestGracePeriod > laterPeriod && s.backup.getRetentionPolicy(tenant).getLongestPeriod() > laterPeriod
}

// ReapplyDeletions adds the delete requests, cancellations, states and revocations of s to these settings, which are restored from its backup.
func (r *Registry) ReapplyDeletions(ctx context.Context, s *LaterSettings) error {
	return r.update(ctx, func(t *transaction) error {
		for tenant, restored := range t.selectLifecycles(func(request DeleteRequest) bool { return !request.IsIrrevocable }) {
			isOmitted := func(request DeleteRequest) bool { return s.isOmitted(tenant, request) }
			t.setLifecycle(tenant, Lifecycle{restored.State, slices.DeleteFunc(slices.Clone(restored.DeleteRequests), isOmitted)})
		}
		for index := range s.later.pages {
			// These settings may become the source of another restore.
			if changes := s.later.pages[index].Changes; !changes.IsZero() {
				t.editPage(index).Changes.copyRemovalRecords(changes, t.root.Version+1)
			}
			for id, token := range s.later.pages[index].Tokens {
				if restored, exists := t.findToken(id); exists && restored.Revoked.IsZero() && !token.Revoked.IsZero() {
					t.editPage(getPageIndex(id)).Tokens[id] = token
				}
			}
			for tenant, lifecycle := range s.later.pages[index].Lifecycles {
				mayBeCanceled := func(request DeleteRequest) bool { return s.mayBeCanceled(tenant, request) }
				t.reapplyLifecycle(tenant, Lifecycle{lifecycle.State, slices.DeleteFunc(slices.Clone(lifecycle.DeleteRequests), mayBeCanceled)})
			}
		}
		return nil
	})
}

func (t *transaction) reapplyLifecycle(tenant string, later Lifecycle) {
	restored := t.getLifecycle(tenant)
	// The tenant was deleted and resumed since, so its restored tokens, overrides and rules are those of the ID's previous owner.
	if requests := later.DeleteRequests; later.GetTenantDeletionID() != "" && restored.findRequest(requests[0].ID) < 0 {
		later = newDeletedLifecycle(requests[0])
	}
	t.setLifecycle(tenant, restored.mergeLifecycle(later))
	if later.State == StateDeleted {
		t.removeTenantSettings(tenant, later.DeleteRequests[0].Created)
	}
}

// RestartDeleteRequests prepares restored settings. A copy may have objects from before the removal of a processed request, so
// that is processed again. A cancelable request may have been canceled since, so the tenant's cancel period starts again at now.
func (r *Registry) RestartDeleteRequests(ctx context.Context, now time.Time) error {
	return r.update(ctx, func(t *transaction) error {
		t.editRequests(func(request DeleteRequest) bool { return request.IsProcessed }, (*DeleteRequest).restartRemoval)
		for tenant, lifecycle := range t.selectLifecycles(func(request DeleteRequest) bool { return !request.IsIrrevocable }) {
			requests := slices.Clone(lifecycle.DeleteRequests)
			for index, request := range requests {
				if end := now.Add(t.getCancelPeriod(tenant, request)).UTC(); !request.IsIrrevocable && end.After(request.CancelableUntil) {
					requests[index].CancelableUntil = end
					t.recordChange(tenant, restartedSettingPrefix+request.ID)
				}
			}
			t.setLifecycle(tenant, Lifecycle{lifecycle.State, requests})
		}
		return nil
	})
}

// getCancelPeriod returns the cancel period of tenant without the nodes' files. request shows theirs, unless an earlier restore has
// added the age of its backup.
func (c *registryContent) getCancelPeriod(tenant string, request DeleteRequest) time.Duration {
	period := request.CancelableUntil.Sub(request.Created)
	if c.hasRecordedChange(tenant, restartedSettingPrefix+request.ID) {
		return min(period, cmp.Or(time.Duration(c.getOverrides(tenant).DeleteCancelPeriod), defaultCancelPeriod))
	}
	return period
}
