package tenant

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/status"
	"ringlog/internal/version"
)

// A replica, a paused writer or a rebuild can store a copy of an expired entry at any later time. The retention hides
// that copy, but a longer one would return it. So the settings store a cutoff that never decreases:
//
//   - Before an expiry commits, RecordCutoff sets the tenant's expiryState.IsExpiring and raises root.ExpiryTime. The
//     tenant's cutoffs are then those of its retentions at ExpiryTime, and cover every entry that the expiry removes.
//   - The commit that changes a retention also copies those cutoffs to expiryState.Floors. Queries omit the entries
//     that a floor selects, and pushes reject them.
//
// Both are conditional PUTs of the root, so they are ordered: an expiry that is paused at any step either fails in
// RecordCutoff, or removes only entries below a floor. No manifest is read and no writer is stopped.
//
// All tenants share ExpiryTime, so the steady state costs two commits per compaction interval, and none per tenant. A
// tenant without IsExpiring gets no floor, and can import old entries. Floors remove nothing from storage.

// CutoffFeature covers root.ExpiryTime, root.CutoffStage, the cutoff fields of expiryState, and change.Expiry.
var CutoffFeature = version.Feature{Name: "a longer retention", Version: 3}

const (
	// maxFloorCount is the number of a tenant's floors from which a new list of stream retentions is refused.
	maxFloorCount = 512
	// maxClockDifference exceeds the difference between the corrected clocks of two nodes.
	maxClockDifference = time.Minute
)

// expiryState describes what has expired of one tenant.
type expiryState struct {
	// IsExpiring is set before the first expiry under the tenant's current retentions.
	IsExpiring bool `json:"expiring,omitzero"`
	// Floors selects the entries that earlier retentions may have removed. Each time range is unbounded below.
	Floors model.Deletions `json:"floors,omitempty"`
	// CancelableUntil is the end of the cancel period of a shorter retention, before which IsExpiring stays unset. The
	// value for defaultTenantKey applies to all tenants.
	CancelableUntil time.Time `json:"cancelable_until,omitzero"`
	// MinVersion is the least model.Expiry.SettingsVersion that importExpiries turns into a floor.
	MinVersion uint64 `json:"min_version"`
	// Deletions and Unchecked are explained in arrival_deletions.go.
	Deletions model.Deletions `json:"deletions,omitempty"`
	Unchecked model.Deletions `json:"-"`
}

func (c *registryContent) getExpiryState(tenant string) expiryState {
	return c.pages[getPageIndex(tenant)].Expired[tenant]
}

func (t *transaction) editExpiryState(tenant string, edit func(*expiryState)) {
	state := t.getExpiryState(tenant)
	edit(&state)
	t.editPage(getPageIndex(tenant)).Expired[tenant] = state
}

// addFloors replaces s.Floors by a list that also selects the entries of added, and has no redundant element.
func (s *expiryState) addFloors(added ...model.Deletion) {
	containsFloor := func(outer, inner model.Deletion) bool {
		isForAllStreams := outer.HasSameSelectors(model.Deletion{Query: model.AllStreamsQuery})
		return (isForAllStreams || outer.HasSameSelectors(inner)) && outer.TimeRange.Max >= inner.TimeRange.Max
	}
	for _, deletion := range added {
		floor := model.Deletion{Query: deletion.Query, ExemptSelectors: deletion.ExemptSelectors}
		floor.TimeRange = model.TimeRange{Min: math.MinInt64, Max: deletion.TimeRange.Max}
		if !slices.ContainsFunc(s.Floors, func(other model.Deletion) bool { return containsFloor(other, floor) }) {
			isReplaced := func(other model.Deletion) bool { return containsFloor(floor, other) }
			s.Floors = append(slices.DeleteFunc(slices.Clone(s.Floors), isReplaced), floor)
		}
	}
}

// listFloors returns the floors of tenant, except those that its longest retention has passed at getTime on all nodes.
func (c *registryContent) listFloors(tenant string, getTime func() time.Time) (floors model.Deletions) {
	for _, floor := range c.getExpiryState(tenant).Floors {
		minRetained := getTime().Add(-c.getRetentionPolicy(tenant).getLongestPeriod()).Add(-maxClockDifference)
		if floor.TimeRange.Max >= minRetained.UnixNano() {
			floor.IsRetention, floor.IsFloor = true, true
			floors = append(floors, floor)
		}
	}
	return floors
}

// ListFloors returns, as last read, the floors that hide entries of tenant within its retention.
func (r *Registry) ListFloors(tenant string) model.Deletions {
	return r.content.Load().listFloors(tenant, r.getCurrentTime)
}

// checkFloorLimit fails if tenant has maxFloorCount floors. Each change of its stream retentions can add one per rule.
func (c *registryContent) checkFloorLimit(tenant string, now time.Time) error {
	if count := len(c.listFloors(tenant, func() time.Time { return now })); count >= maxFloorCount {
		return status.Errorf(status.Conflict, "tenant %q has %d cutoffs of earlier rules, and the limit is %d; until "+
			"its longest retention has passed the oldest, retention_stream can only be kept or unset",
			tenant, count, maxFloorCount)
	}
	return nil
}

// listAffectedTenants returns the tenants, with defaultTenantKey, whose retention policy t may change.
func (t *transaction) listAffectedTenants(previous *registryContent) map[string]bool {
	tenants := map[string]bool{}
	isGlobal := t.isEdited[retentionPageIndex] || t.root.Value.Suspension != previous.root.Value.Suspension
	for _, content := range []*registryContent{previous, &t.registryContent} {
		for index := range content.pages {
			if current := &content.pages[index]; isGlobal || t.isEdited[index] {
				addKeys(tenants, current.Overrides)
				addKeys(tenants, current.Retentions)
				addKeys(tenants, current.Expired)
			}
		}
	}
	return tenants
}

func addKeys[Value any](set map[string]bool, source map[string]Value) {
	for key := range source {
		set[key] = true
	}
}

// freezeCutoffs turns the cutoffs of each retention policy that t replaces into floors. It reports whether t lengthens
// the retention of a tenant whose cutoffs it does not reset.
func (t *transaction) freezeCutoffs(previous *registryContent, now time.Time) (isLengthening bool) {
	// If all clocks were once ahead, a floor at ExpiryTime would reject new entries.
	expiryTime := time.Unix(0, min(previous.root.Value.ExpiryTime, now.Add(maxClockDifference).UnixNano()))
	for tenant := range t.listAffectedTenants(previous) {
		before, after := previous.getRetentionPolicy(tenant), t.getRetentionPolicy(tenant)
		if before == after {
			continue
		}
		isReset := max(t.getExpiryState(tenant).MinVersion, t.root.Value.MinExpiryVersion) > t.root.Version
		isLengthening = isLengthening || after.mayExceed(before) && !isReset
		if previous.getExpiryState(tenant).IsExpiring {
			t.editExpiryState(tenant, func(state *expiryState) {
				state.IsExpiring = false
				state.addFloors(append(before.ListDeletions(expiryTime), before.getLongestDeletion(expiryTime))...)
			})
		}
	}
	return isLengthening
}

// startCancelPeriods delays the expiries of those of tenants whose retention may be shorter in t than in before.
func (t *transaction) startCancelPeriods(before *registryContent, tenants []string, now time.Time) {
	if !t.registry.IsFeatureActive(CutoffFeature) {
		return
	}
	for _, tenant := range tenants {
		if before.getRetentionPolicy(tenant).mayExceed(t.getRetentionPolicy(tenant)) {
			end := now.Add(t.registry.getConfiguredCancelPeriod(&t.registryContent, tenant)).UTC()
			t.editExpiryState(tenant, func(state *expiryState) { state.CancelableUntil = end })
		}
	}
}

// isCancelable reports whether the cancel period of a shorter retention delays the expiries of tenant at now.
func (c *registryContent) isCancelable(tenant string, now time.Time) bool {
	state := c.getExpiryState(tenant)
	return !state.IsExpiring &&
		(now.Before(state.CancelableUntil) || now.Before(c.getExpiryState(defaultTenantKey).CancelableUntil))
}

// EndCancelPeriods lets all shorter retentions remove entries from now on. It precedes an operator's compaction.
func (r *Registry) EndCancelPeriods(ctx context.Context) error {
	return r.update(ctx, func(t *transaction) error {
		for index := range t.pages {
			for tenant, state := range maps.Clone(t.pages[index].Expired) {
				if !state.CancelableUntil.IsZero() {
					t.editExpiryState(tenant, func(state *expiryState) { state.CancelableUntil = time.Time{} })
				}
			}
		}
		return nil
	})
}

// expiryRequest asks for the cutoffs of the retentions of Tenant at Time, in Unix nanoseconds.
type expiryRequest struct {
	Tenant string `json:"tenant"`
	Time   int64  `json:"time,string"`
}

func (t *transaction) applyExpiryRequest(request expiryRequest, now time.Time) {
	if t.isCancelable(request.Tenant, now) {
		return
	}
	t.startCutoffs()
	t.root.Value.ExpiryTime = max(t.root.Value.ExpiryTime, request.Time)
	if !t.getExpiryState(request.Tenant).IsExpiring {
		t.editExpiryState(request.Tenant, func(state *expiryState) {
			state.IsExpiring, state.CancelableUntil = true, time.Time{}
		})
	}
}

// RecordCutoff succeeds once the stored cutoff of tenant covers the entries that are older than retention at
// expiryTime, which the bucket has confirmed. It is the catalog.Change.CheckPrecondition of their removal.
func (r *Registry) RecordCutoff(ctx context.Context, tenant string, retention time.Duration, expiryTime time.Time,
) error {
	return r.recordCutoffs(ctx, tenant, expiryTime, func(policy RetentionPolicy) bool {
		return policy.getLongestPeriod() <= retention
	})
}

// recordCutoffs is RecordCutoff for all retentions of tenant. It fails unless its policy satisfies isExpected.
func (r *Registry) recordCutoffs(ctx context.Context, tenant string, expiryTime time.Time,
	isExpected func(RetentionPolicy) bool,
) error {
	request := expiryRequest{tenant, expiryTime.UnixNano()}
	for hasSubmitted := false; ; hasSubmitted = true {
		if err := r.Refresh(ctx); err != nil {
			return err
		}
		// One version of the settings must satisfy all conditions.
		content := r.content.Load()
		isCovered := content.getExpiryState(tenant).IsExpiring && content.root.Value.ExpiryTime >= request.Time
		switch {
		case !isExpected(content.getRetentionPolicy(tenant)), !isCovered && hasSubmitted:
			return fmt.Errorf("refusing to drop entries: the retention of tenant %q has changed", tenant)
		case isCovered:
			return nil
		case content.root.Value.CutoffStage == stageUnused && !r.IsFeatureActive(CutoffFeature):
			return content.checkNoHold(tenant)
		}
		if err := r.submitChange(ctx, &change{Expiry: &request}); err != nil {
			return fmt.Errorf("record the cutoff of tenant %q: %w", tenant, err)
		}
	}
}

// resetCutoffs makes importExpiries ignore the past expiries of tenant, and removes its floors.
func (t *transaction) resetCutoffs(tenant string) {
	t.editExpiryState(tenant, func(state *expiryState) {
		state.IsExpiring, state.Floors, state.MinVersion = false, nil, t.root.Version+1
	})
}

// ResetCutoffs removes the floors of tenant, so that it can import older entries. Copies of expired ones may return.
func (r *Registry) ResetCutoffs(ctx context.Context, tenant string, isConfirmed bool) error {
	if !r.IsFeatureActive(CutoffFeature) {
		return status.Errorf(status.Unimplemented, "no cutoff exists before 'ringlog admin finalize-upgrade'")
	}
	if !isConfirmed {
		return NewUnconfirmedError("this accepts and shows all lines within the retention of tenant %q, "+
			"including any remaining copies of lines that expired under an earlier retention", tenant)
	}
	if err := r.updateLifecycle(ctx, tenant, func(t *transaction, _ Lifecycle) error {
		t.resetCutoffs(tenant)
		return t.checkUnchangedSince(getBaseVersion(ctx), tenant, "retention", "retention_stream")
	}); err != nil || r.readExpiries == nil {
		return err
	}
	// The read gives the manifest a new version. A paused expiry could otherwise remove an entry after deduplication
	// has dropped its imported copy.
	_, err := r.readExpiries(ctx, []string{tenant})
	return err
}
