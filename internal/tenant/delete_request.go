package tenant

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/zeebo/xxh3"

	"ringlog/internal/logql/syntax"
	"ringlog/internal/model"
	"ringlog/internal/status"
)

// Delete requests are part of the settings. Every node therefore has each confirmed one before it authorizes a query, a missing
// or older copy is detected (I10), and a backup has them. The conditional PUT of the root decides between a cancellation and
// the start of the removal, whatever the nodes' clocks say.

const (
	defaultCancelPeriod = 24 * time.Hour
	requestIDLength     = 16
	// requestOverheadBytes approximates a stored request without its query.
	requestOverheadBytes = 200
	// These bound the requests of a tenant and of a page, and with that the memory of every node. Other tenants cannot take
	// away guaranteedRequestBytes.
	maxTenantRequestBytes  = 256 << 10
	maxPageRequestBytes    = 1 << 20
	guaranteedRequestBytes = 4 << 10
	// maxCompiledBytes bounds the memory that a tenant's requests add to each task of its queries.
	maxCompiledBytes = 4 << 20
)

// DeleteRequest is a deletion with its state.
type DeleteRequest struct {
	ID string `json:"id"`
	// Query is empty after EraseQueries.
	Query string `json:"query"`
	// Start and End are inclusive, in Unix nanoseconds.
	Start           int64     `json:"start,string"`
	End             int64     `json:"end,string"`
	Created         time.Time `json:"created"`
	CancelableUntil time.Time `json:"cancelable_until"`
	// IsIrrevocable is set before the first entry is removed.
	IsIrrevocable bool `json:"irrevocable,omitzero"`
	// IsProcessed is set when the entries have left the bucket and all disks. It implies IsIrrevocable.
	IsProcessed bool `json:"processed,omitzero"`
	// CleanSince, unless it is zero, is a time since which neither the bucket nor a known disk has had the entries.
	CleanSince time.Time `json:"clean_since,omitzero"`
	// RulesVersion is set only for the deletion of a tenant. Each earlier version of its rules belongs to a previous owner.
	RulesVersion uint64 `json:"rules_version,omitzero"`
	// EarlierRetention is the longest retention that was shortened while the request existed, or 0.
	EarlierRetention Duration `json:"earlier_retention,omitzero"`
	// Replaced, if not nil, has the irrevocable requests that this deletion of a tenant has replaced. Only the usage reads it. It is
	// removed when the request is processed, since a query may name a person.
	Replaced *[]DeleteRequest `json:"replaced,omitzero"`
}

func newDeleteRequest(deletion model.Deletion, now time.Time, cancelPeriod time.Duration) DeleteRequest {
	return DeleteRequest{
		ID: strings.ToLower(rand.Text()[:requestIDLength]), Query: deletion.Query, Start: deletion.TimeRange.Min, End: deletion.TimeRange.Max,
		Created: now.UTC(), CancelableUntil: now.Add(cancelPeriod).UTC(),
	}
}

// listDeletions returns the deletions of the requests that satisfy isSelected.
func (l Lifecycle) listDeletions(isSelected func(DeleteRequest) bool) (deletions model.Deletions) {
	for _, request := range l.DeleteRequests {
		if isSelected(request) && !request.isErased() {
			deletions = append(deletions, model.Deletion{
				Query: request.Query, TimeRange: model.TimeRange{Min: request.Start, Max: request.End}, IsCancelable: !request.IsIrrevocable,
			})
		}
	}
	return deletions
}

// ListIrrevocableDeletions returns the deletions whose entries may be removed.
func (l Lifecycle) ListIrrevocableDeletions() model.Deletions {
	return l.listDeletions(func(request DeleteRequest) bool { return request.IsIrrevocable })
}

// isFinal reports whether the removal of r has begun, or may begin at now.
func (r DeleteRequest) isFinal(now time.Time) bool {
	return r.IsIrrevocable || now.After(r.CancelableUntil)
}

// GetRejectingDeletions returns, as last read, the deletions whose entries a push at now must reject, because they may be removed
// at any time: the delete requests past their cancel period, and the stream retentions. It adds the floors.
func (r *Registry) GetRejectingDeletions(tenant string, now time.Time) model.Deletions {
	content := r.content.Load()
	deletions := content.getLifecycle(tenant).listDeletions(func(request DeleteRequest) bool { return request.isFinal(now) })
	deletions = append(deletions, content.getRetentionPolicy(tenant).ListDeletions(now)...)
	return append(deletions, content.listFloors(tenant, func() time.Time { return now })...)
}

// findRequest returns the index of the request id, or -1.
func (l Lifecycle) findRequest(id string) int {
	return slices.IndexFunc(l.DeleteRequests, func(request DeleteRequest) bool { return request.ID == id })
}

// GetDeletions returns what the queries of tenant omit: its delete requests, stream retentions and expired entries, as last read.
func (r *Registry) GetDeletions(tenant string, getTime func() time.Time) model.Deletions {
	content := r.content.Load()
	deletions := content.getLifecycle(tenant).listDeletions(func(DeleteRequest) bool { return true })
	if policy := content.getRetentionPolicy(tenant); policy.streams != (StreamRetention{}) {
		deletions = append(deletions, policy.ListDeletions(getTime())...)
	}
	deletions = append(deletions, content.listFloors(tenant, getTime)...)
	return append(deletions, content.getExpiryState(tenant).Deletions...)
}

// isOpenEnded reports whether the range of r ends at the time of the request or of a repetition, as without the parameter end.
func (r DeleteRequest) isOpenEnded() bool { return r.End >= r.Created.UnixNano() }

// isRepeatedBy reports whether later is the same request as r. Each repetition of an open-ended request has a later end, and
// restarts the cancel period. Only those within the first cancel period count, so that they cannot prevent the removal.
func (r DeleteRequest) isRepeatedBy(later DeleteRequest) bool {
	if r.IsProcessed || r.Query != later.Query || r.Start != later.Start {
		return false
	}
	cancelPeriod := later.CancelableUntil.Sub(later.Created)
	return r.End == later.End || r.isOpenEnded() && later.isOpenEnded() && !r.isFinal(later.Created) && later.Created.Sub(r.Created) <= cancelPeriod
}

// listCanceledSettings returns the names under which the guards record the cancellation of r. Each request that
// satisfies isRepeatedBy has one of them.
func (r DeleteRequest) listCanceledSettings() []string {
	formatName := func(end any) string {
		return fmt.Sprintf("%s%016x", canceledSettingPrefix, xxh3.HashString(fmt.Sprintf("%d %v %s", r.Start, end, r.Query)))
	}
	if r.isOpenEnded() {
		return []string{formatName(r.End), formatName("open")}
	}
	return []string{formatName(r.End)}
}

// getConfiguredCancelPeriod returns the cancel period of tenant by content and this node's file.
func (r *Registry) getConfiguredCancelPeriod(content *registryContent, tenant string) time.Duration {
	file := r.getFile()
	values := file.Limits.Merge(file.Tenants[ID(tenant)]).Merge(content.getOverrides(tenant))
	return cmp.Or(time.Duration(values.DeleteCancelPeriod), defaultCancelPeriod)
}

type requestDelayKey struct{}

// WithRequestDelay returns a context for which AddDeleteRequest sets DeleteRequest.Created to delay before its parameter now.
// The cancel period still begins at now.
func WithRequestDelay(ctx context.Context, delay time.Duration) context.Context {
	return context.WithValue(ctx, requestDelayKey{}, delay)
}

// AddDeleteRequest stores deletion, which must compile, and returns the ID of its request. If it repeats a request, it returns
// the ID of that, and extends its range to the end of deletion.
func (s *Store) AddDeleteRequest(ctx context.Context, tenant string, deletion model.Deletion, now time.Time) (id string, err error) {
	if !utf8.ValidString(deletion.Query) { // JSON would change what it selects.
		return "", status.Errorf(status.InvalidArgument, "the query is not valid UTF-8")
	}
	request := newDeleteRequest(deletion, now, s.getConfiguredCancelPeriod(s.content.Load(), tenant))
	delay, _ := ctx.Value(requestDelayKey{}).(time.Duration)
	request.Created = request.Created.Add(-delay)
	err = s.updateLifecycle(ctx, tenant, func(t *transaction, current Lifecycle) error {
		if id = request.ID; current.findRequest(id) >= 0 {
			return nil
		}
		next := Lifecycle{current.State, slices.Clone(current.DeleteRequests)}
		if index := slices.IndexFunc(next.DeleteRequests, func(other DeleteRequest) bool { return other.isRepeatedBy(request) }); index < 0 {
			next.DeleteRequests = append(next.DeleteRequests, request)
			if err := t.checkNewRequests(tenant, next); err != nil {
				return err
			}
			if err := cmp.Or(t.checkActive(tenant), t.checkNotRecentlyCanceled(ctx, tenant, request)); err != nil {
				return err
			}
		} else {
			repeated := &next.DeleteRequests[index]
			id = repeated.ID
			if t.recordChange(tenant, repetitionSettingPrefix+id); request.End <= repeated.End {
				return nil
			}
			repeated.End = request.End
			if request.CancelableUntil.After(repeated.CancelableUntil) {
				repeated.CancelableUntil = request.CancelableUntil
			}
		}
		t.setLifecycle(tenant, next)
		return cmp.Or(t.checkActive(tenant), t.checkUnchangedSince(getBaseVersion(ctx), tenant, cancellationSetting, stateSetting))
	})
	return id, err
}

func (l Lifecycle) estimateBytes() (size int) {
	for _, request := range l.DeleteRequests {
		size += requestOverheadBytes + len(request.Query)
	}
	return size
}

// checkNewRequests returns an error unless tenant may have the requests of next.
func (c *registryContent) checkNewRequests(tenant string, next Lifecycle) error {
	var compiledBytes int64
	for _, request := range next.DeleteRequests {
		compiledBytes += syntax.EstimateMemory(request.Query)
	}
	size := next.estimateBytes()
	if size > maxTenantRequestBytes || compiledBytes > maxCompiledBytes {
		return status.Errorf(status.InvalidArgument, "the tenant's %d delete requests would have %d bytes, and %d when compiled; the limits are %d and %d",
			len(next.DeleteRequests), size, compiledBytes, maxTenantRequestBytes, maxCompiledBytes)
	}
	pageBytes := size - c.getLifecycle(tenant).estimateBytes()
	for _, lifecycle := range c.pages[getPageIndex(tenant)].Lifecycles {
		pageBytes += lifecycle.estimateBytes()
	}
	if size > guaranteedRequestBytes && pageBytes > maxPageRequestBytes {
		return status.Errorf(status.RateLimited, "the cluster's settings have no room for another delete request until older ones expire")
	}
	return nil
}

// CancelDeleteRequest removes the request id. After its cancel period, that needs isForced; once its removal has begun, it fails.
func (r *Registry) CancelDeleteRequest(ctx context.Context, tenant, id string, now time.Time, isForced bool) error {
	mayHaveApplied := false
	return r.updateLifecycle(ctx, tenant, func(t *transaction, current Lifecycle) error {
		requests, index := current.DeleteRequests, current.findRequest(id)
		switch {
		case current.State != StateActive:
			return t.checkActive(tenant)
		case index < 0 && mayHaveApplied:
			return nil
		case index < 0:
			return status.Errorf(status.NotFound, "no delete request has the ID %.100q", id)
		case requests[index].IsIrrevocable:
			return status.Errorf(status.InvalidArgument, "request %s cannot be canceled, because the removal of its lines has begun", id)
		case !isForced && now.After(requests[index].CancelableUntil):
			return status.Errorf(status.InvalidArgument, "the cancel period of request %s ended at %s; force=true cancels it until its removal begins",
				id, requests[index].CancelableUntil.Format(time.RFC3339))
		}
		if err := t.checkUnchangedSince(getBaseVersion(ctx), tenant, repetitionSettingPrefix+id); err != nil {
			return err
		}
		mayHaveApplied = true
		t.recordChange(tenant, canceledSettingPrefix+id, cancellationSetting)
		t.addCancellationGuards(tenant, requests[index], now)
		t.setLifecycle(tenant, Lifecycle{current.State, slices.Delete(slices.Clone(requests), index, index+1)})
		return nil
	})
}
