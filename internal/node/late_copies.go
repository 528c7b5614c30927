package node

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"ringlog/internal/block"
	"ringlog/internal/model"
	"ringlog/internal/replica"
	"ringlog/internal/tenant"
	"ringlog/internal/wait"
)

const (
	// lateCopyTimeout bounds how long hideLateCopies delays a rebuild or a flush.
	lateCopyTimeout = time.Minute
	// startPollInterval is the delay before hideLateCopies tries again on a node that has not started.
	startPollInterval = 100 * time.Millisecond
)

// listedFlushRequest is the payload of a transport.MethodFlush that does not wait for the partitions that the ring no longer lists.
const listedFlushRequest = "listed"

// flushRequestKey is the context key of the payload of transport.MethodFlush, a []byte.
type flushRequestKey struct{}

// hideLateCopies only logs a failure of tenant.Registry.HideLateCopies, since the caller may have the only copy of unexpired entries.
func (s *services) hideLateCopies(ctx context.Context, tenantIDs []string) {
	// A rebuilt ring lists none of the earlier partitions, and no flush of the cluster succeeds before their records are published.
	if current := s.rings.Current(); current != nil && current.Recovering {
		return
	}
	// The flush of a retired partition may be waiting for this call, or for that of another node.
	ctx = context.WithValue(ctx, flushRequestKey{}, []byte(listedFlushRequest))
	ctx, cancel := context.WithTimeout(ctx, lateCopyTimeout)
	defer cancel()
	err := s.tenants.HideLateCopies(ctx, tenantIDs)
	for errors.Is(err, tenant.ErrNotStarted) && wait.Sleep(ctx, startPollInterval) {
		err = s.tenants.HideLateCopies(ctx, tenantIDs)
	}
	if err != nil {
		s.logger.Warn("copies of expired lines may be stored again; run 'ringlog admin compact' before a retention is lengthened",
			"tenant_count", len(tenantIDs), "error", err)
	}
}

// prepareRetiredRecords calls hideLateCopies for the tenants of which records may have an expired entry. It returns
// the records that may have deleted entries for which no filter is left.
func (s *services) prepareRetiredRecords(
	ctx context.Context, records []*replica.Record, readPayload func(*replica.Record) ([]byte, error),
) (obsoleteIDs model.IDSet) {
	sections := make([]model.Section, len(records))
	for index, record := range records {
		sections[index] = model.Section{Tenant: record.Tenant, TimeRange: record.TimeRange}
	}
	s.prepareOrphans(ctx, []model.Level0Object{{Sections: sections}})
	for _, record := range records {
		cleanSince := s.tenants.GetErasedQueryCleanTime(record.Tenant, record.TimeRange)
		if cleanSince.IsZero() {
			continue
		}
		// The upload deals with an unreadable record.
		if payload, err := readPayload(record); err == nil && hasArrivedBefore(payload, cleanSince) {
			obsoleteIDs.Add(record.ID)
		}
	}
	if obsoleteIDs.Len() > 0 {
		s.logger.Warn("dropped records of an old disk, which precede a processed delete request whose query is erased",
			"record_count", obsoleteIDs.Len())
	}
	return obsoleteIDs
}

// hasArrivedBefore reports whether the first entry of the record payload has arrived before end.
func hasArrivedBefore(payload []byte, end time.Time) bool {
	options := block.ScanOptions{TimeRange: model.AllTime, SkipLines: true, SkipMetadata: true}
	entries := block.Merge([]block.Source{block.NewRecordSource(payload)}, options)
	defer entries.Close()
	return entries.Next() && entries.Run().Entries[0].Arrival < end.UnixMicro()
}

// prepareOrphans calls hideLateCopies for the tenants of which objects may have an expired entry.
func (s *services) prepareOrphans(ctx context.Context, objects []model.Level0Object) {
	if len(objects) == 0 {
		return
	}
	_ = s.tenants.Refresh(ctx) // A paused node may lack a shorter retention. Without the bucket, the caller fails too.
	minTimestamps := map[string]int64{}
	for _, object := range objects {
		for _, section := range object.Sections {
			if previous, exists := minTimestamps[section.Tenant]; !exists || section.TimeRange.Min < previous {
				minTimestamps[section.Tenant] = section.TimeRange.Min
			}
		}
	}
	now := s.clock.Now()
	maps.DeleteFunc(minTimestamps, func(tenantID string, minTimestamp int64) bool {
		return minTimestamp >= now.Add(-s.tenants.GetShortestRetention(tenantID)).UnixNano()
	})
	s.hideLateCopies(ctx, slices.Collect(maps.Keys(minTimestamps)))
}
