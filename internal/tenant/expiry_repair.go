package tenant

import (
	"context"
	"encoding/json"
	"maps"
	"math"
	"slices"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/wait"
)

// A repair of the settings lengthens every retention, but cannot publish, since no node may be running. Its search thus misses the
// entries that are unpublished since before an expiry. So its deletions are expiredEntries.Unchecked: pushes are exempted from them,
// but they hide and remove nothing until a node has published all entries and repeated the search.

// uncheckedRangeMin is the TimeRange.Min that marks an unchecked deletion in the stored list of deletions.
const uncheckedRangeMin = math.MaxInt64

// noStreamsQuery is the query of a placeholder that earlier releases stored before unchecked deletions. It matches no
// stream, and the decoder drops it.
const noStreamsQuery = `{unchecked="a", unchecked="b"}`

// storedExpiredEntries is expiredEntries without its methods.
type storedExpiredEntries expiredEntries

// MarshalJSON implements json.Marshaler.
func (e expiredEntries) MarshalJSON() ([]byte, error) {
	e.Deletions = slices.Clip(e.Deletions)
	for _, deletion := range e.Unchecked {
		deletion.TimeRange.Min = uncheckedRangeMin
		e.Deletions = append(e.Deletions, deletion)
	}
	return json.Marshal(storedExpiredEntries(e))
}

// UnmarshalJSON implements json.Unmarshaler. Like appendDeletion, it drops the unchecked deletions that precede a checked one.
func (e *expiredEntries) UnmarshalJSON(data []byte) error {
	var stored storedExpiredEntries
	if err := json.Unmarshal(data, &stored); err != nil {
		return err
	}
	*e = expiredEntries(stored)
	e.Deletions = nil
	for _, deletion := range stored.Deletions {
		switch {
		case deletion.Query == noStreamsQuery:
		case deletion.TimeRange.Min == uncheckedRangeMin:
			deletion.TimeRange.Min = model.AllTime.Min
			e.Unchecked = append(e.Unchecked, deletion)
		default:
			e.Deletions, e.Unchecked = append(e.Deletions, deletion), nil
		}
	}
	return nil
}

// addUncheckedDeletions is addExpiryDeletions for a repair.
func (t *transaction) addUncheckedDeletions(tenant string, expiries []model.Expiry, deletions model.Deletions) {
	checked := t.getExpiredEntries(tenant).Deletions
	// The imports since a lost deletion are exempt only from the recorded ArrivalEnd.
	t.addExpiryDeletions(tenant, expiries, deletions, time.Time{})
	next := t.getExpiredEntries(tenant)
	for _, deletion := range next.Deletions {
		if deletion.ArrivalEnd > checked.GetLastArrivalEnd() {
			next.Unchecked = append(next.Unchecked, deletion)
		}
	}
	next.Deletions = checked
	t.editPage(getPageIndex(tenant)).Expired[tenant] = next
}

func (c *registryContent) listUncheckedDeletions() map[string]model.Deletions {
	byTenant := map[string]model.Deletions{}
	for index := range c.pages {
		for tenant, expired := range c.pages[index].Expired {
			if len(expired.Unchecked) > 0 {
				byTenant[tenant] = expired.Unchecked
			}
		}
	}
	return byTenant
}

// finishUncheckedDeletions shortens the unchecked deletions so that they select no stored entry, and puts them into effect.
func (r *Registry) finishUncheckedDeletions(ctx context.Context) error {
	unchecked := r.content.Load().listUncheckedDeletions()
	if len(unchecked) == 0 || r.StoredEntries.Publish == nil {
		return nil
	}
	checkCtx, cancel := context.WithTimeout(ctx, expiryCheckTimeout)
	defer cancel()
	if err := r.retryPublication(checkCtx); err != nil {
		return err
	}
	checked, err := r.shortenDeletions(ctx, maps.Clone(unchecked), func(tenant string, deletion model.Deletion) (int64, error) {
		return r.StoredEntries.FindHarmlessCutoff(checkCtx, tenant, deletion)
	})
	if err != nil {
		return err
	}
	return r.update(ctx, func(t *transaction) error {
		for tenant := range unchecked {
			next := t.getExpiredEntries(tenant)
			if !slices.EqualFunc(next.Unchecked, unchecked[tenant], func(a, b model.Deletion) bool {
				return a.HasSameSelectors(b) && a.TimeRange == b.TimeRange && a.ArrivalEnd == b.ArrivalEnd
			}) {
				continue
			}
			next.Unchecked = nil
			for _, deletion := range checked[tenant] {
				next.appendDeletion(deletion)
			}
			t.editPage(getPageIndex(tenant)).Expired[tenant] = next
		}
		return nil
	})
}

// runDeletionChecker calls finishUncheckedDeletions on the settings' owner, until ctx ends.
func (s *Store) runDeletionChecker(ctx context.Context, cluster Cluster) {
	var checkedContent *registryContent
	for wait.Sleep(ctx, recordInterval) {
		content := s.content.Load()
		if content == checkedContent || !cluster.IsSettingsOwner() {
			continue
		}
		if err := s.finishUncheckedDeletions(ctx); err == nil {
			checkedContent = content
		} else if ctx.Err() == nil {
			s.reportReloadError("bucket", err)
			wait.Sleep(ctx, recordReportInterval)
		}
	}
}
