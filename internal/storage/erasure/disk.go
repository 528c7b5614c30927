package erasure

import (
	"context"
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

// callAllNodes fails unless task succeeds on every node that is expected to run, or whose records a partition still needs.
func (s *Service) callAllNodes(ctx context.Context, task diskTask) error {
	if task.Step != stepCheck {
		if err := s.config.Rings.Refresh(ctx); err != nil {
			return err
		}
	}
	current := s.config.Rings.Current()
	if current == nil {
		return ring.ErrNoRing
	}
	members := slices.DeleteFunc(slices.Clone(current.Nodes), func(member ring.Node) bool {
		return !member.IsServing() && (member.State != ring.StateDown || len(current.GetNodePartitions(member.ID)) == 0)
	})
	err := parallel.Runner{}.RunTasks(len(members), maxParallelNodes, func(index int) error {
		ctx, cancel := context.WithTimeout(ctx, diskTimeout)
		defer cancel()
		peer := members[index].GetPeer()
		s.config.Client.Reconnect(peer)
		if _, err := transport.CallTypedWhileHealthy[struct{}](ctx, s.config.Client, peer, transport.MethodEraseDisk, task); err != nil {
			return fmt.Errorf("erase the disk of node %s: %w", peer.ID, err)
		}
		return nil
	})
	if err != nil {
		return err
	}
	// A rebuilt ring does not name the absent nodes.
	return current.CheckReadable()
}

func (s *Service) runDiskTask(ctx context.Context, task diskTask) error {
	switch {
	case task.Step == stepFlush && s.config.FlushRecords != nil:
		return s.config.FlushRecords(ctx)
	case task.Step == stepEraseRecords && s.config.EraseRecords != nil:
		return s.config.EraseRecords(ctx)
	case task.Step == stepEraseCache:
		isSelected := func(key string) bool {
			tenantID, isTenantObject := catalog.ParseKeyTenant(key)
			_, isListed := slices.BinarySearch(task.Tenants, tenantID)
			return isListed || !isTenantObject
		}
		if err := s.config.DiskCache.EraseObjects(isSelected); err != nil || task.Version == 0 {
			return err
		}
		s.erasedVersion.Store(task.Version)
		time.AfterFunc(cacheRepetitionDelay, func() { s.reportFailure(context.Background(), s.config.DiskCache.EraseObjects(isSelected)) })
	}
	return nil
}

// catchUpWithErasures erases the disk after a pass that has finished without this process, as while the node was replaced. A new
// process cannot tell, so it does that once in any case.
func (s *Service) catchUpWithErasures(ctx context.Context) {
	backoff := wait.Backoff{Min: pollInterval, Max: maxRetryDelay}
	for wait.Sleep(ctx, backoff.Next()) {
		var err error
		if version := s.config.Settings.GetErasedVersion(); version > s.erasedVersion.Load() && s.config.Rings.Current() != nil {
			err = s.eraseDisk(ctx, version)
		}
		if s.reportFailure(ctx, err); err == nil {
			backoff.Reset()
		}
	}
}

func (s *Service) eraseDisk(ctx context.Context, version uint64) error {
	ctx, cancel := context.WithTimeout(ctx, diskTimeout)
	defer cancel()
	err := s.config.DiskCache.EraseObjects(func(string) bool { return true })
	if err == nil {
		err = s.runDiskTask(ctx, diskTask{Step: stepEraseRecords})
	}
	if err == nil {
		s.erasedVersion.Store(version)
	}
	return err
}
