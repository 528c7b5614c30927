package erasure

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/parallel"
	"ringlog/internal/ring"
	"ringlog/internal/storage/layout"
	"ringlog/internal/storage/purge"
	"ringlog/internal/tenant"
	"ringlog/internal/transport"
)

// tenantTask is the work on the objects of one tenant. It names no deletion: the node that runs it reads those from the bucket (I10).
type tenantTask struct {
	Tenant string `cbor:"1,keyasint"`
	// IsErasure selects the step of a pass instead of a sweep, which has the other fields. They are those of purge.Job.
	IsErasure     bool          `cbor:"2,keyasint,omitempty"`
	IsForced      bool          `cbor:"3,keyasint,omitempty"`
	DeletionDelay time.Duration `cbor:"4,keyasint,omitempty"`
}

// SweepAll removes all published entries that a stream retention has expired, or that a processed request selects.
func (s *Service) SweepAll(ctx context.Context, deletionDelay time.Duration) error {
	tenantIDs := s.config.Settings.ListSweptTenants()
	return parallel.Runner{}.RunTasks(len(tenantIDs), maxParallelTenants, func(index int) error {
		return s.callOwner(ctx, tenantTask{Tenant: tenantIDs[index], IsForced: true, DeletionDelay: deletionDelay})
	})
}

// sweepIdleTenants omits the tenants whose previous sweep has not ended, so that a slow one delays no other.
func (s *Service) sweepIdleTenants(ctx context.Context) {
	tenantIDs := slices.DeleteFunc(s.config.Settings.ListSweptTenants(), func(tenantID string) bool {
		_, isRunning := s.sweptTenants.LoadOrStore(tenantID, nil)
		return isRunning
	})
	s.reportFailure(ctx, s.sweepTenants(ctx, tenantIDs, func(tenantID string) { s.sweptTenants.Delete(tenantID) }))
}

// findLateEntries sweeps the tenants with a processed request.
func (s *Service) findLateEntries(ctx context.Context) error {
	return s.sweepTenants(ctx, slices.DeleteFunc(s.config.Settings.ListSweptTenants(), func(tenantID string) bool {
		return len(s.config.Settings.ListProcessedDeletions(tenantID)) == 0
	}), func(string) {})
}

// sweepTenants looks for entries of processed requests in the level-0 objects, and then sweeps the tenants' objects, to which they move.
func (s *Service) sweepTenants(ctx context.Context, tenantIDs []string, finishTenant func(tenantID string)) error {
	deletions := map[string]model.Deletions{}
	for _, tenantID := range tenantIDs {
		if processed := s.config.Settings.ListProcessedDeletions(tenantID); len(processed) > 0 {
			deletions[tenantID] = processed
		}
	}
	search, listError := s.config.Storage.StartLevel0Search(ctx, deletions)
	return errors.Join(listError, parallel.Runner{}.RunTasks(len(tenantIDs), maxParallelTenants, func(index int) error {
		tenantID := tenantIDs[index]
		defer finishTenant(tenantID)
		isFound, err := search.HasDeletedEntry(ctx, tenantID)
		if isFound {
			err = s.repeatErasure(ctx, tenantID)
		}
		return errors.Join(err, s.callOwner(ctx, tenantTask{Tenant: tenantID, DeletionDelay: s.config.DeletionDelay}))
	}))
}

func (s *Service) repeatErasure(ctx context.Context, tenantID string) error {
	s.config.Logger.Info("repeating the removal for deleted lines that arrived late", "tenant", tenantID)
	return s.config.Settings.RepeatErasure(ctx, tenantID)
}

// callOwner runs task on the node that also compacts the tenant, so that the two do not conflict. If that fails, this node repeats it.
func (s *Service) callOwner(ctx context.Context, task tenantTask) error {
	if current, id := s.config.Rings.Current(), s.config.Storage.GetTenantOwner(task.Tenant); current != nil && id != s.config.NodeID {
		if owner, isListed := current.GetNode(id); isListed {
			if _, err := transport.CallTypedIfHealthy[struct{}](ctx, s.config.Client, owner.GetPeer(), transport.MethodPurgeTenant, task); err == nil {
				return nil
			}
		}
	}
	return s.runTenantTask(ctx, task)
}

func (s *Service) runTenantTask(ctx context.Context, task tenantTask) (err error) {
	var removedCount int64
	if task.IsErasure {
		removedCount, err = s.eraseTenant(ctx, task.Tenant)
	} else {
		removedCount, err = s.sweepTenant(ctx, task)
	}
	if removedCount > 0 {
		s.removedEntries.Add(float64(removedCount))
		s.config.Logger.Info("removed deleted entries", "tenant", task.Tenant, "entry_count", removedCount)
	}
	return err
}

func (s *Service) eraseTenant(ctx context.Context, tenantID string) (removedCount int64, err error) {
	job := purge.Job{Tenant: tenantID, IsForced: true}
	if job.Deletions, job.CheckPrecondition, err = s.config.Settings.ReadRemovableDeletions(ctx, tenantID, time.Time{}); err != nil {
		return 0, err
	}
	removedCount, err = s.config.Storage.EraseTenant(ctx, job)
	return removedCount, errors.Join(err, s.deleteOtherData(ctx, tenantID))
}

// deleteOtherData deletes what the features store of a tenant besides its entries, if that tenant is deleted.
func (s *Service) deleteOtherData(ctx context.Context, tenantID string) error {
	if err := s.config.Settings.Refresh(ctx); err != nil || s.config.Settings.GetLifecycle(tenantID).State != tenant.StateDeleted {
		return err
	}
	return errors.Join(s.config.DeleteTenant(ctx, tenantID), layout.DeleteTenant(ctx, s.config.Bucket, tenantID))
}

func (s *Service) sweepTenant(ctx context.Context, task tenantTask) (removedCount int64, err error) {
	now, err := s.config.Clock.ConfirmTime(ctx)
	if err != nil {
		return 0, err
	}
	expiryTime := now
	if !task.IsForced {
		// Sweeps agree on the time, so that one commit of the settings records the cutoffs of all their tenants.
		expiryTime = now.Truncate(s.config.SweepInterval / 2)
	}
	swept := s.config.Settings.GetLifecycle(task.Tenant)
	job := purge.Job{Tenant: task.Tenant, IsForced: task.IsForced, DeletionDelay: task.DeletionDelay}
	if job.Deletions, job.CheckPrecondition, err = s.config.Settings.ReadRemovableDeletions(ctx, task.Tenant, expiryTime); err != nil {
		return 0, err
	}
	// A late entry has passed a WAL and a level-0 object, and any node may have cached it. It is the only evidence of that, so
	// its removal follows repeatErasure.
	var hasLateEntry atomic.Bool
	job.ProcessedDeletions = s.config.Settings.ListProcessedDeletions(task.Tenant)
	job.ReportLateEntry = func() { hasLateEntry.Store(true) }
	checkUnchanged := job.CheckPrecondition
	job.CheckPrecondition = func(ctx context.Context) error {
		if err := checkUnchanged(ctx); err != nil || !hasLateEntry.Load() {
			return err
		}
		err := s.repeatErasure(ctx, task.Tenant)
		hasLateEntry.Store(err != nil)
		return err
	}
	removedCount, err = s.config.Storage.PurgeTenant(ctx, job)
	// An upload that was in progress during the pass may have ended since.
	if s.config.Settings.GetLifecycle(task.Tenant).State == tenant.StateDeleted {
		err = errors.Join(err, s.config.DeleteTenant(ctx, task.Tenant))
	}
	if err == nil && canEraseQueries(s.config.Rings.Current()) {
		err = s.config.Settings.EraseQueries(ctx, task.Tenant, swept, now)
	}
	if err != nil {
		return removedCount, err
	}
	return removedCount, s.config.Settings.RemoveExpiredRequests(ctx, task.Tenant, now)
}

// canEraseQueries is false while a node may return with a disk that no pass has erased, and upload its entries.
func canEraseQueries(current *ring.Ring) bool {
	return current != nil && current.GetClusterVersion() >= tenant.QueryErasureFeature.Version &&
		current.CheckReadable() == nil && len(current.GetServingNodes()) == len(current.Nodes)
}
