package erasure

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"ringlog/internal/catalog"
	"ringlog/internal/parallel"
	"ringlog/internal/ring"
	"ringlog/internal/transport"
	"ringlog/internal/wait"
)

const (
	// diskTimeout bounds how long a node that cannot flush delays a pass.
	diskTimeout      = time.Minute
	maxParallelNodes = 64
	// removedNodeTimeout bounds how long the removed nodes, most of which no longer run, delay a pass.
	removedNodeTimeout = 5 * time.Second
	// cacheRepetitionDelay covers a query between its read of an object that is then deleted, and its write to the cache.
	cacheRepetitionDelay = time.Minute
)

// diskStep is a step of a pass that every node runs.
type diskStep uint8

const (
	// stepCheck does nothing.
	stepCheck diskStep = iota
	stepFlush
	stepEraseRecords
	stepEraseCache
	// stepDrainPushes precedes stepFlush. A node that does not know it does nothing.
	stepDrainPushes
)

type diskTask struct {
	Step diskStep `cbor:"1,keyasint"`
	// Tenants is sorted. stepEraseCache erases their objects, and all level-0 objects.
	Tenants []string `cbor:"2,keyasint,omitempty"`
	// Version, unless it is 0, is that of the tenant.Erasure whose last step this is.
	Version uint64 `cbor:"3,keyasint,omitempty"`
}

// RegisterMethods is that of module.Module.
func (s *Service) RegisterMethods(server *transport.Server) {
	transport.HandleTyped(server, transport.MethodEraseDisk, func(ctx context.Context, task diskTask) (struct{}, error) {
		return struct{}{}, s.runDiskTask(ctx, task)
	})
	transport.HandleTyped(server, transport.MethodPurgeTenant, func(ctx context.Context, task tenantTask) (struct{}, error) {
		return struct{}{}, s.runTenantTask(ctx, task)
	})
}

// listRequiredNodes returns every node of the bucket's ring that is expected to run, or whose records a partition still needs.
func (s *Service) listRequiredNodes(ctx context.Context) ([]ring.Node, error) {
	if err := s.config.Rings.Refresh(ctx); err != nil {
		return nil, err
	}
	return selectRequiredNodes(s.config.Rings.Current())
}

// selectRequiredNodes returns both nodes and an error for a rebuilt ring, which does not name the absent nodes.
func selectRequiredNodes(current *ring.Ring) ([]ring.Node, error) {
	if current == nil {
		return nil, ring.ErrNoRing
	}
	return slices.DeleteFunc(slices.Clone(current.Nodes), func(member ring.Node) bool {
		return !member.IsServing() && (member.State != ring.StateDown || len(current.GetNodePartitions(member.ID)) == 0)
	}), current.CheckReadable()
}

// checkNodes fails unless every required node of this node's copy of the ring responds.
func (s *Service) checkNodes(ctx context.Context) error {
	members, err := selectRequiredNodes(s.config.Rings.Current())
	return errors.Join(s.callNodes(ctx, members, diskTask{Step: stepCheck}), err)
}

// eraseRemovedNodes erases the WALs of the removed nodes that still respond, and their cached objects of tenantIDs, which is sorted.
// It follows listRequiredNodes. It ignores failures, since such a node may be stopped, and runs catchUpWithErasures otherwise.
func (s *Service) eraseRemovedNodes(ctx context.Context, tenantIDs []string) {
	current := s.config.Rings.Current()
	if current == nil {
		return
	}
	removed := slices.DeleteFunc(slices.Clone(current.Nodes), func(member ring.Node) bool { return member.State != ring.StateRemoved })
	// The nodes that were removed last are the likeliest to run.
	slices.SortFunc(removed, func(a, b ring.Node) int { return cmp.Compare(b.StateVersion, a.StateVersion) })
	ctx, cancel := context.WithTimeout(ctx, removedNodeTimeout)
	defer cancel()
	tasks := []diskTask{{Step: stepEraseRecords}, {Step: stepEraseCache, Tenants: tenantIDs}}
	_ = parallel.Runner{}.RunTasks(len(tasks), len(tasks), func(index int) error { return s.callNodes(ctx, removed, tasks[index]) })
}

func (s *Service) callNodes(ctx context.Context, members []ring.Node, task diskTask) error {
	return parallel.Runner{}.RunTasks(len(members), maxParallelNodes, func(index int) error {
		ctx, cancel := context.WithTimeout(ctx, diskTimeout)
		defer cancel()
		peer := members[index].GetPeer()
		s.config.Client.Reconnect(peer)
		if _, err := transport.CallTypedIfHealthy[struct{}](ctx, s.config.Client, peer, transport.MethodEraseDisk, task); err != nil {
			return fmt.Errorf("erase the disk of node %s: %w", peer.ID, err)
		}
		return nil
	})
}

func (s *Service) runDiskTask(ctx context.Context, task diskTask) error {
	switch task.Step {
	case stepDrainPushes:
		return s.config.DrainPushes(ctx)
	case stepFlush:
		return s.config.FlushRecords(ctx)
	case stepEraseRecords:
		return s.config.EraseRecords(ctx)
	case stepEraseCache:
		isSelected := func(key string) bool {
			tenantID, isTenantObject := catalog.ParseKeyTenant(key)
			_, isListed := slices.BinarySearch(task.Tenants, tenantID)
			return isListed || !isTenantObject
		}
		if err := s.config.EraseCache(isSelected); err != nil {
			return err
		}
		// A process that has missed an earlier pass must still catch up.
		if erased := s.erasedVersion.Load(); task.Version > erased && erased >= s.config.Settings.GetErasedVersion() {
			s.erasedVersion.Store(task.Version)
		}
		time.AfterFunc(cacheRepetitionDelay, func() { s.reportFailure(context.Background(), s.config.EraseCache(isSelected)) })
	}
	return nil
}

// catchUpWithErasures erases the disk after a pass that has finished without this process, as while the node was replaced. A new
// process cannot tell, so it does that once in any case. It then looks for the deleted entries that the node may have uploaded.
func (s *Service) catchUpWithErasures(ctx context.Context) {
	startVersion := s.config.Settings.GetErasedVersion()
	backoff := wait.Backoff{Min: pollInterval, Max: maxRetryDelay}
	for wait.Sleep(ctx, backoff.Next()) {
		var err error
		if version := s.config.Settings.GetErasedVersion(); version > s.erasedVersion.Load() && s.config.Rings.Current() != nil {
			if err = s.eraseDisk(ctx, version); err == nil && (version > startVersion || s.config.HasRecoveredRecords) {
				// After a failure or a restart, the next sweep finds the entries.
				s.reportFailure(ctx, s.findLateEntries(ctx))
			}
		}
		if s.reportFailure(ctx, err); err == nil {
			backoff.Reset()
		}
	}
}

func (s *Service) eraseDisk(ctx context.Context, version uint64) error {
	ctx, cancel := context.WithTimeout(ctx, diskTimeout)
	defer cancel()
	err := s.config.EraseCache(func(string) bool { return true })
	if err == nil {
		err = s.config.EraseRecords(ctx)
	}
	if err == nil {
		s.erasedVersion.Store(version)
	}
	return err
}
