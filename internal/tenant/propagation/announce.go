package propagation

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/ring"
	"ringlog/internal/status"
)

// announcementTimeout outlasts the restart of a node and the reconnection after a network fault.
const announcementTimeout = 10 * time.Second

// survivorCheckInterval is how long an announcement waits for second replicas before it looks for those that are in sync.
const survivorCheckInterval = time.Second

// announcement asks a node to obtain Version of the settings, which the source holds.
type announcement struct {
	Version       uint64       `cbor:"1,keyasint"`
	SourceID      model.NodeID `cbor:"2,keyasint"`
	SourceAddress string       `cbor:"3,keyasint"`
}

func (s *Service) newAnnouncement(settingsVersion uint64) announcement {
	return announcement{Version: settingsVersion, SourceID: s.config.Self.ID, SourceAddress: s.config.Self.Address}
}

// ConfirmChanges returns nil once EnsureCurrent, on any node, yields every change that this node had at the call. Concurrent
// calls share one announcement, which continues after ctx has ended. The error is status.Unavailable, and names the nodes that are needed.
func (s *Service) ConfirmChanges(ctx context.Context) error {
	if err := s.announcements.WaitForRun(ctx); err != nil {
		return status.Errorf(status.Unavailable, "the change is stored, but a node that cannot read the bucket may not apply it; "+
			"repeat the command to confirm it: %w", err)
	}
	return nil
}

func (s *Service) announceVersion() error {
	ctx, cancel := context.WithTimeout(context.Background(), announcementTimeout)
	defer cancel()
	message := s.newAnnouncement(s.GetVersion())
	if err := s.config.Rings.Refresh(ctx); err != nil {
		return fmt.Errorf("read the ring: %w", err)
	}
	current := s.config.Rings.Current()
	if current == nil {
		return nil
	}
	s.mutex.Lock()
	grantTime := s.partitionEndTime
	s.mutex.Unlock()
	hasUsedSurvivor, err := s.announceToQuorums(ctx, current, message)
	if err != nil {
		return err
	}
	if hasUsedSurvivor {
		grantTime = time.Now()
	}
	return waitForLeaseExpiry(context.Background(), grantTime)
}

// announceToQuorums calls all replicas of r, and returns once a quorum or the survivor of each partition has answered, or ctx has ended.
func (s *Service) announceToQuorums(ctx context.Context, r *ring.Ring, message announcement) (hasUsedSurvivor bool, _ error) {
	type result struct {
		id  model.NodeID
		err error
	}
	// missingCounts holds, for each partition without a quorum, the number of answers that it lacks.
	missingCounts := map[model.PartitionID]int{}
	for _, partition := range r.Partitions {
		if !partition.IsLost() {
			missingCounts[partition.ID] = model.QuorumSize
		}
	}
	results, pendingCount := make(chan result, len(r.Nodes)), 0
	for _, node := range r.Nodes {
		if len(r.GetNodePartitions(node.ID)) > 0 {
			pendingCount++
			send := func(ctx context.Context) error { return s.network.sendAnnouncement(ctx, node.GetPeer(), message) }
			go func() { results <- result{node.ID, retryUntilDone(ctx, send)} }()
		}
	}
	var failures []string
	hasAnswered := map[model.NodeID]bool{}
	for pendingCount > 0 && len(missingCounts) > 0 {
		var received result
		select {
		case received = <-results:
		case <-time.After(survivorCheckInterval):
			if s.config.FenceBySurvivors(ctx, slices.Collect(maps.Keys(missingCounts)), func(id model.NodeID) bool { return hasAnswered[id] }) == nil {
				return true, nil
			}
			continue
		}
		pendingCount--
		hasAnswered[received.id] = received.err == nil
		for _, partition := range r.GetNodePartitions(received.id) {
			switch count := missingCounts[partition.ID]; {
			case count == 0 || partition.Lost[partition.GetRank(received.id)]:
			case received.err != nil:
				failures = append(failures, fmt.Sprintf("node %s: %v", received.id, received.err))
			case count == 1:
				delete(missingCounts, partition.ID)
			default:
				missingCounts[partition.ID]--
			}
		}
	}
	if len(missingCounts) > 0 {
		return false, errors.New("a partition has no quorum (" + summarizeFailures(failures) + ")")
	}
	return false, nil
}

// maxDirectNodeCount is the size of the largest ring whose nodes all copy an announced version from its source, which is faster.
const maxDirectNodeCount = 16

// handleAnnouncement prefers the bucket in a large ring, so that the source need not send a page to each of a thousand nodes.
func (s *Service) handleAnnouncement(ctx context.Context, message announcement) error {
	readBucket := func(ctx context.Context) error {
		return s.loadVersion(message.Version, func() error { return s.config.Settings.Refresh(ctx) })
	}
	readSource := func(ctx context.Context) error { return s.copyAnnouncedVersion(ctx, message) }
	attempts := []attempt{readBucket, readSource}
	if current := s.config.Rings.Current(); current != nil && len(current.Nodes) <= maxDirectNodeCount {
		slices.Reverse(attempts)
	}
	if err := runHedged(ctx, slices.Values(attempts), 1, sourceHedgeDelay); err != nil {
		return err
	}
	return s.updateLeaseHolders(ctx, message.Version)
}

func (s *Service) copyAnnouncedVersion(ctx context.Context, message announcement) error {
	source := model.Peer{ID: message.SourceID, Address: message.SourceAddress}
	return s.loadVersion(message.Version, func() error { return s.importCopy(ctx, source) })
}
