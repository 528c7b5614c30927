package node

import (
	"context"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/replica"
	"ringlog/internal/storage/compactor"
	"ringlog/internal/transport"
)

// ingesterStorage implements ingester.Storage.
type ingesterStorage struct {
	*compactor.Compactor
	services *services
}

// ListUnpublished fails if the bucket lacks an unpublished object that a stop marker or the ledger's marker names. A replica
// with an empty disk has no other evidence of that object, and would answer without its lines (I10).
func (s ingesterStorage) ListUnpublished(ctx context.Context, partition model.PartitionID) ([]model.Level0Object, error) {
	expected, err := s.services.rings.Current().ReadStoppedNotices(ctx, s.services.bucket, partition)
	if err != nil {
		return nil, err
	}
	objects, err := s.Compactor.ListUnpublished(ctx, partition)
	if err != nil {
		return objects, err
	}
	var found model.IDSet
	for _, object := range objects {
		found.Add(object.ID)
	}
	return objects, s.CheckPublished(ctx, partition, expected.Union(s.services.stoppedNotices[partition]), found)
}

// FindLatestTimestamp reads only the manifests of the tenants that may have used partition.
func (s ingesterStorage) FindLatestTimestamp(ctx context.Context, partition model.PartitionID) (int64, error) {
	current := s.services.rings.Current()
	return s.services.catalog.FindLatestTimestamp(ctx, func(tenant string) bool { return current == nil || current.IsInReadSet(tenant, partition) })
}

// getNoticeIDs returns, for each partition of this node, the level-0 objects that exist unless they are published.
func (s *services) getNoticeIDs() map[model.PartitionID]model.IDSet {
	ids := s.ingester.GetNoticeIDs()
	for partition := range ids {
		ids[partition] = ids[partition].Union(s.stoppedNotices[partition])
	}
	return ids
}

// reportNotices handles transport.MethodReportNotices.
func (s *services) reportNotices(_ context.Context, partition model.PartitionID) (replica.NoticeReport, error) {
	report := s.ingester.ReportNotices(partition)
	if report == nil {
		return replica.NoticeReport{}, errCatchingUp
	}
	report.Earlier = report.Earlier.Union(s.stoppedNotices[partition])
	return *report, nil
}

// collectNoticeReports implements repair.Config.ReportNotices. A lost replica may lack what it has voted for, so it has no report.
func (s *services) collectNoticeReports(ctx context.Context, id model.PartitionID) (reports []replica.NoticeReport) {
	const timeout = 10 * time.Second
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	current := s.rings.Current()
	partition, isListed := current.GetPartition(id)
	if !isListed {
		return nil
	}
	for _, member := range current.Nodes {
		if rank := partition.GetRank(member.ID); rank < 0 || partition.Lost[rank] {
			continue
		}
		report, err := transport.CallTyped[model.PartitionID, replica.NoticeReport](ctx, s.client, member.GetPeer(), transport.MethodReportNotices, id)
		if err != nil {
			s.logger.Warn("a rebuilt ledger may lack collected objects; repeat the rebuild when the replica is ready",
				"partition", id, "replica", member.ID, "error", err)
			continue
		}
		reports = append(reports, report)
	}
	return reports
}
