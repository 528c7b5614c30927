package tenant

import (
	"context"
	"slices"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/version"
)

// The query of a delete request may be the very secret that it deletes. Once the request is processed, the query is
// only a filter for copies of its lines, so EraseQueries removes it when no known copy is left.

// QueryErasureFeature covers DeleteRequest.CleanSince, an empty DeleteRequest.Query and root.Backups.
var QueryErasureFeature = version.Feature{Name: "the erasure of the queries of delete requests", Version: 3}

// queryErasureDelay covers the copies that nothing records: an agent's resend, and the upload of a paused node.
const queryErasureDelay = 24 * time.Hour

// backupRecord describes one destination of backups. The zero value is an unused element of root.Backups.
type backupRecord struct {
	// Destination is empty if the record stands for several destinations.
	Destination string `json:"destination,omitzero"`
	// OldestStart is when the oldest backup there began, in Unix seconds.
	OldestStart int64 `json:"oldest_start,omitzero"`
}

// maxBackupRecords is the length of root.Backups, whose last element stands for all further destinations.
const maxBackupRecords = 8

// RecordBackups stores that the oldest backup in destination began at oldestStart. It requires QueryErasureFeature.
func (r *Registry) RecordBackups(ctx context.Context, destination string, oldestStart time.Time) error {
	return r.update(ctx, func(t *transaction) error {
		records, added := t.root.Value.Backups[:], backupRecord{destination, oldestStart.Unix()}
		index := slices.IndexFunc(records[:maxBackupRecords-1], func(record backupRecord) bool {
			return record.Destination == destination || record == backupRecord{}
		})
		if last := &records[maxBackupRecords-1]; index >= 0 {
			records[index] = added
		} else if last.OldestStart == 0 || added.OldestStart < last.OldestStart {
			last.OldestStart = added.OldestStart
		}
		return nil
	})
}

// hasBackupBefore reports whether a recorded backup began before end.
func (c *registryContent) hasBackupBefore(end time.Time) bool {
	return slices.ContainsFunc(c.root.Value.Backups[:], func(record backupRecord) bool {
		return record.OldestStart != 0 && record.OldestStart <= end.Unix()
	})
}

// isErased reports whether EraseQueries has removed the query of r, which then selects nothing.
func (r DeleteRequest) isErased() bool { return r.Query == "" }

// restartRemoval makes r due again, if it is processed and still has its query.
func (r *DeleteRequest) restartRemoval() {
	if !r.isErased() {
		r.IsProcessed, r.CleanSince = false, time.Time{}
	}
}

// EraseQueries follows a sweep of tenant that began at the confirmed time now, with the requests of swept, while no
// disk was absent. It sets DeleteRequest.CleanSince in the processed ones, and erases the query of each that has been
// clean for queryErasureDelay and whose lines no recorded backup can have. It requires QueryErasureFeature.
func (r *Registry) EraseQueries(ctx context.Context, tenant string, swept Lifecycle, now time.Time) error {
	editRequests := func(content *registryContent) (_ Lifecycle, isChanged bool) {
		current := content.getLifecycle(tenant)
		requests := slices.Clone(current.DeleteRequests)
		for index := range requests {
			request := &requests[index]
			switch sweptIndex := swept.findRequest(request.ID); {
			case !request.IsProcessed, sweptIndex < 0, !swept.DeleteRequests[sweptIndex].IsProcessed:
			case request.ID == current.GetTenantDeletionID(): // Its query has no secret.
			case request.CleanSince.IsZero():
				request.CleanSince = now.UTC()
			case now.Sub(request.CleanSince) > queryErasureDelay && !content.hasBackupBefore(request.CleanSince):
				request.Query = ""
			}
		}
		return Lifecycle{current.State, requests}, !slices.Equal(requests, current.DeleteRequests)
	}
	if _, isChanged := editRequests(r.content.Load()); !isChanged {
		return nil
	}
	return r.update(ctx, func(t *transaction) error {
		if lifecycle, isChanged := editRequests(&t.registryContent); isChanged {
			t.setLifecycle(tenant, lifecycle)
		}
		return nil
	})
}

// GetErasedQueryCleanTime returns, as last read, the latest DeleteRequest.CleanSince of the erased requests of tenant that
// overlap timeRange, or the zero time. All nodes of the ring were serving a day after it. So an entry that has arrived
// earlier is in the bucket, deleted, or declared lost, and a copy of it must not be stored.
func (r *Registry) GetErasedQueryCleanTime(tenant string, timeRange model.TimeRange) (cleanSince time.Time) {
	for _, request := range r.GetLifecycle(tenant).DeleteRequests {
		isOverlapping := timeRange.Overlaps(model.TimeRange{Min: request.Start, Max: request.End})
		if request.isErased() && isOverlapping && request.CleanSince.After(cleanSince) {
			cleanSince = request.CleanSince
		}
	}
	return cleanSince
}

// needsErasureFormat reports whether p has a member of QueryErasureFeature.
func (p *page) needsErasureFormat() bool {
	for _, lifecycle := range p.Lifecycles {
		if slices.ContainsFunc(lifecycle.DeleteRequests, func(request DeleteRequest) bool { return !request.CleanSince.IsZero() }) {
			return true
		}
	}
	return false
}
