package membership

import (
	"context"

	"ringlog/internal/model"
	"ringlog/internal/ring"
	"ringlog/internal/ring/controller"
	"ringlog/internal/wait"
)

// readRegistrations gives the controller the registrations that it asks for. One that cannot be read is omitted, and
// its node then counts as failed in this round.
func (t *term) readRegistrations(ctx context.Context, statuses []controller.NodeStatus) {
	t.mutex.Lock()
	ids := t.controller.SelectRegistrations(statuses)
	t.mutex.Unlock()
	callEach(ctx, len(ids), bucketTimeout, func(callContext context.Context, index int) {
		holder, err := t.service.ReadHolder(callContext, ids[index])
		if err != nil {
			t.service.logFailure(ctx, "cannot read a registration", err)
			return
		}
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.controller.ObserveHolder(ids[index], holder)
	})
}

// runPublications performs the controller's publications whose OnlyUnblocksDrain equals onlyUnblocksDrain, until ctx ends. They can
// take minutes, so no round waits.
func (t *term) runPublications(ctx context.Context, signal wait.Signal, onlyUnblocksDrain bool) {
	for {
		select {
		case <-signal:
		case <-ctx.Done():
			return
		}
		t.mutex.Lock()
		publications := t.controller.SelectPublications()
		t.mutex.Unlock()
		for _, publication := range publications {
			if publication.OnlyUnblocksDrain != onlyUnblocksDrain {
				continue
			}
			latestTimestamp, err := t.service.config.Publish(ctx, publication)
			if err != nil {
				t.service.logFailure(ctx, "cannot publish the level-0 objects of stopped or lost replicas", err)
				wait.Sleep(ctx, maxRefreshDelay)
				continue
			}
			t.mutex.Lock()
			t.controller.MarkPublished(publication, latestTimestamp)
			t.mutex.Unlock()
			t.roundSignal.Notify()
		}
	}
}

// reportRetiredLostPartitions reports the partitions that next retires without a quorum. previous may be nil.
func (s *Service) reportRetiredLostPartitions(previous, next *ring.Ring) {
	if previous == nil {
		return
	}
	cause := "an operator declared two of its replicas lost"
	if previous.Recovering {
		cause = "an operator rebuilt the ring, and nodes that lost their disks or are declared lost may have held lines"
	}
	for _, partition := range previous.Partitions {
		if _, isListed := next.GetPartition(partition.ID); !isListed && partition.IsLost() {
			s.ReportPossibleLoss(partition.ID, cause)
		}
	}
}

// ReadHolder reads the registration of node id from the bucket.
func (s *Service) ReadHolder(ctx context.Context, id model.NodeID) (ring.Holder, error) {
	return ring.ReadHolder(ctx, s.config.Bucket, id)
}
