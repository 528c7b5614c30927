package node

import (
	"context"
	"errors"
	"time"

	"ringlog/internal/admin"
	"ringlog/internal/model"
	"ringlog/internal/ring"
	"ringlog/internal/ring/broadcast"
	"ringlog/internal/ring/membership"
	"ringlog/internal/sched"
	"ringlog/internal/status"
	"ringlog/internal/transport"
	"ringlog/internal/version"
)

// These methods have no request. Only nodes with the ingester role handle them.

// noticesResponse holds the IDs of a node's notices.
type noticesResponse struct {
	IDs map[model.PartitionID]model.IDSet `cbor:"1,keyasint"`
	broadcast.InSyncResponse
}

const loadSampleDuration = 200 * time.Millisecond

var errCatchingUp = status.Errorf(status.Unavailable, "the node's replicas are catching up with their peers")

func (s *services) registerIngesterMethods(server *transport.Server) {
	// A node with a local fault still gets its own calls.
	server.Handle(transport.MethodPublish, func(ctx context.Context, _ []byte) ([]byte, error) {
		if err := s.checkLocalFault(); err != nil {
			return nil, err
		}
		return nil, s.ingester.Publish(ctx)
	})
	server.Handle(transport.MethodFlush, func(ctx context.Context, _ []byte) ([]byte, error) {
		if err := s.checkLocalFault(); err != nil {
			return nil, err
		}
		if !s.ingester.IsReady() {
			return nil, errCatchingUp
		}
		response := s.newInSyncResponse()
		if err := s.ingester.Flush(ctx); err != nil {
			return nil, err
		}
		return transport.Marshal(response)
	})
	transport.HandleTyped(server, transport.MethodAbandonRecords, func(_ context.Context, partition model.PartitionID) (int, error) {
		return s.ingester.AbandonDamagedRecords(partition), nil
	})
	transport.HandleTyped(server, transport.MethodReportNotices, s.reportNotices)
	server.Handle(transport.MethodListNotices, func(context.Context, []byte) ([]byte, error) {
		inSync := s.newInSyncResponse()
		return transport.Marshal(noticesResponse{s.getNoticeIDs(), inSync})
	})
}

func (s *services) newInSyncResponse() broadcast.InSyncResponse {
	response := broadcast.InSyncResponse{InSyncGenerations: map[model.PartitionID]uint64{}}
	for _, replica := range s.getReplicaStatuses() {
		if replica.Ready && replica.IsInSync {
			response.InSyncGenerations[replica.Partition] = replica.Generation
		}
	}
	return response
}

// measureCPULoad returns the utilization of the cores during loadSampleDuration, from 0 to 1. It is only for display.
func measureCPULoad() float64 {
	start, startCPUTime := time.Now(), sched.GetCPUTime()
	time.Sleep(loadSampleDuration)
	return min((sched.GetCPUTime()-startCPUTime).Seconds()/time.Since(start).Seconds()/float64(sched.GetCoreCount()), 1)
}

var pushTotalsFeature = version.Feature{Name: "the pushed bytes in a node's health", Version: 3}

func (s *services) measureHealth() membership.NodeHealth {
	health := membership.NodeHealth{
		Ready: true, CPULoad: measureCPULoad(), CPUCount: sched.GetCoreCount(),
		MemoryBytes: getRuntimeMemoryBytes(), MemoryLimitBytes: s.memoryLimit,
	}
	if s.distributor != nil && s.versions.IsActive(pushTotalsFeature) {
		health.AcceptedBytes, health.RefusedBytes = s.distributor.GetByteTotals()
	}
	if err := s.CheckReadiness(); err != nil {
		health.Ready, health.NotReadyReason = false, err.Error()
	}
	return health
}

// Flush implements api.Node.
func (s *services) Flush(ctx context.Context) error {
	if s.ingester == nil {
		return nil
	}
	return s.ingester.Flush(ctx)
}

// FlushCluster implements api.Node.
func (s *services) FlushCluster(ctx context.Context) (admin.FlushResult, error) {
	if err := s.rings.Refresh(ctx); err != nil {
		return admin.FlushResult{}, status.Errorf(status.Unavailable, "cannot flush: %w", err)
	}
	current := s.rings.Current()
	if current == nil {
		return admin.FlushResult{}, ring.ErrNoRing
	}
	return s.flushReplicas(ctx, current)
}

// flushReplicas succeeds if a quorum of each partition flushes. A rebuilt ring does not name the partitions that absent nodes hold.
func (s *services) flushReplicas(ctx context.Context, current *ring.Ring) (admin.FlushResult, error) {
	responses, failures := broadcast.CallReplicas(ctx, s.client, current, transport.MethodFlush)
	result := admin.FlushResult{FlushedNodeCount: len(responses), SkippedNodes: map[model.NodeID]string{}}
	for id, err := range failures {
		result.SkippedNodes[id] = err.Error()
	}
	if err := current.CheckReadable(); err != nil {
		return result, status.Errorf(status.Unavailable, "cannot confirm the flush: %w", err)
	}
	return result, broadcast.CheckQuorums(ctx, current, responses, failures, "flushed", s.rings.CheckLatestStart)
}

// Compact implements api.Node. It flushes first, since only published lines can expire.
func (s *services) Compact(ctx context.Context, deletionDelay time.Duration) error {
	if s.rings.Current() == nil {
		return ring.ErrNoRing
	}
	_, flushError := s.FlushCluster(ctx)
	return errors.Join(s.tenants.EndCancelPeriods(ctx), s.compactor.CompactAll(ctx, deletionDelay),
		s.erasure.SweepAll(ctx, deletionDelay), flushError)
}
