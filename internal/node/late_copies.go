package node

import (
	"context"
	"time"

	"ringlog/internal/block"
	"ringlog/internal/model"
	"ringlog/internal/replica"
)

// prepareRetiredRecords returns the records that may have deleted entries for which no filter is left.
func (s *services) prepareRetiredRecords(
	ctx context.Context, records []*replica.Record, readPayload func(*replica.Record) ([]byte, error),
) (obsoleteIDs model.IDSet) {
	_ = s.tenants.Refresh(ctx) // A paused node may lack an erasure. Without the bucket, the caller fails too.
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
