package erasure

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"ringlog/internal/model"
	"ringlog/internal/tenant"
)

// This file holds the steps of a pass. Those on the nodes' disks are shared, and have a timeout. Those in the bucket take as long as
// a tenant's data and filters need, so each tenant runs them by itself.

// slowStepThreshold is the duration after which a running step of a tenant is logged.
const slowStepThreshold = time.Minute

// removal is the progress of one tenant in a pass.
type removal struct {
	tenantID  string
	lifecycle tenant.Lifecycle
	// dueCount is the tenant's result of scheduler.listDueTenants at the start.
	dueCount int
	// isErased holds the nodes that have erased their WALs.
	isErased map[model.NodeID]bool
	// err is the failure of any step so far. The later steps still erase all that they can reach.
	err error
}

// startPass erases the WALs, and then calls startRemoval with the remaining work of each of removals in the bucket. nodeError says
// that a node is missing.
func (s *Service) startPass(ctx context.Context, removals []*removal, nodeError error, startRemoval func(*removal, func())) {
	members, err := s.listRequiredNodes(ctx)
	nodeError = errors.Join(nodeError, err)
	// Until all nodes have flushed, a repair can copy an old record to a WAL that is already erased.
	for _, step := range []diskStep{stepDrainPushes, stepFlush, stepEraseRecords} {
		nodeError = errors.Join(nodeError, s.callNodes(ctx, members, diskTask{Step: step}))
	}
	isErased := map[model.NodeID]bool{}
	for _, member := range members {
		isErased[member.ID] = true
	}
	deletions := map[string]model.Deletions{}
	for _, current := range removals {
		deletions[current.tenantID] = append(current.lifecycle.ListIrrevocableDeletions(), s.config.Settings.ListPreviousOwnerDeletions(current.tenantID)...)
	}
	overlapping, listError := s.config.Storage.FindOverlappingLevel0(ctx, deletions)
	for _, current := range removals {
		startRemoval(current, func() {
			var level0Error error
			if listError != nil || overlapping[current.tenantID] != nil {
				level0Error = s.runTenantStep(ctx, current.tenantID, "check and publish the level-0 objects", s.level0Slots, func() error {
					failures, err := s.config.Storage.EraseLevel0(ctx,
						map[string]model.Deletions{current.tenantID: deletions[current.tenantID]}, s.publications.WaitForRun)
					return errors.Join(err, failures[current.tenantID])
				})
			}
			purgeError := s.runTenantStep(ctx, current.tenantID, "rewrite the tenant's objects", s.purgeSlots, func() error {
				return s.callOwner(ctx, tenantTask{Tenant: current.tenantID, IsErasure: true})
			})
			current.isErased, current.err = isErased, errors.Join(nodeError, level0Error, purgeError)
		})
	}
}

// runTenantStep runs step with one of slots, and logs stepName if the wait and the step exceed slowStepThreshold. A step
// that runs for that long gives up its slot, so that no number of slow tenants blocks the others.
func (s *Service) runTenantStep(ctx context.Context, tenantID, stepName string, slots *semaphore.Weighted, step func() error) error {
	defer time.AfterFunc(slowStepThreshold, func() {
		s.config.Logger.Warn("deleted lines are hidden, but their removal is incomplete because a step is slow", "tenant", tenantID, "step", stepName)
	}).Stop()
	if err := slots.Acquire(ctx, 1); err != nil {
		return err
	}
	releaseSlot := sync.OnceFunc(func() { slots.Release(1) })
	defer releaseSlot()
	defer time.AfterFunc(slowStepThreshold, releaseSlot).Stop()
	return step()
}

// finishPass erases the disk caches, and marks the requests of the successful ones of removals as processed. It adds a failure to
// the err of each.
func (s *Service) finishPass(ctx context.Context, removals []*removal) {
	lastStep := diskTask{Step: stepEraseCache}
	// The tenants finish in any order, so the version is that of this step. Each call of FinishErasure then has a higher one.
	finished := tenant.Erasure{Version: s.config.Settings.GetVersion(), Tenants: map[string]tenant.Lifecycle{}}
	members, err := s.listRequiredNodes(ctx)
	for _, current := range removals {
		for _, member := range members {
			if current.err == nil && !current.isErased[member.ID] {
				current.err = fmt.Errorf("node %s has joined after the erasure of the WALs", member.ID)
			}
		}
		if lastStep.Tenants = append(lastStep.Tenants, current.tenantID); current.err == nil {
			finished.Tenants[current.tenantID], lastStep.Version = current.lifecycle, finished.Version
		}
	}
	slices.Sort(lastStep.Tenants)
	if err = errors.Join(err, s.callNodes(ctx, members, lastStep)); err == nil && len(finished.Tenants) > 0 {
		s.eraseRemovedNodes(ctx, lastStep.Tenants)
		if err = s.config.Settings.FinishErasure(ctx, finished); err == nil {
			s.config.Logger.Info("processed delete requests", "tenants", slices.Sorted(maps.Keys(finished.Tenants)))
		}
	}
	for _, current := range removals {
		current.err = errors.Join(current.err, err)
	}
}
