package erasure

import (
	"context"
	"errors"
	"time"

	"ringlog/internal/parallel"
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
	return s.sweepTenants(ctx, tenantTask{IsForced: true, DeletionDelay: deletionDelay})
}

func (s *Service) sweepTenants(ctx context.Context, template tenantTask) error {
	return s.visitTenants(s.config.Settings.ListSweptTenants(), func(tenantID string) error {
		task := template
		task.Tenant = tenantID
		return s.callOwner(ctx, task)
	})
}

func (*Service) visitTenants(tenantIDs []string, visit func(tenantID string) error) error {
	return parallel.Runner{}.RunTasks(len(tenantIDs), maxParallelTenants, func(index int) error { return visit(tenantIDs[index]) })
}

// callOwner runs task on the node that also compacts the tenant, so that the two do not conflict. If that fails, this node repeats it.
func (s *Service) callOwner(ctx context.Context, task tenantTask) error {
	if current, id := s.config.Rings.Current(), s.config.Storage.GetTenantOwner(task.Tenant); current != nil && id != s.config.NodeID {
		if owner, isListed := current.GetNode(id); isListed {
			if _, err := transport.CallTypedWhileHealthy[struct{}](ctx, s.config.Client, owner.GetPeer(), transport.MethodPurgeTenant, task); err == nil {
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
	job := purge.Job{Tenant: task.Tenant, IsForced: task.IsForced, DeletionDelay: task.DeletionDelay}
	if job.Deletions, job.CheckPrecondition, err = s.config.Settings.ReadRemovableDeletions(ctx, task.Tenant, now); err != nil {
		return 0, err
	}
	removedCount, err = s.config.Storage.PurgeTenant(ctx, job)
	// An upload that was in progress during the pass may have ended since.
	if s.config.Settings.GetLifecycle(task.Tenant).State == tenant.StateDeleted {
		err = errors.Join(err, s.config.DeleteTenant(ctx, task.Tenant))
	}
	if err != nil {
		return removedCount, err
	}
	return removedCount, s.config.Settings.RemoveExpiredRequests(ctx, task.Tenant, now)
}
