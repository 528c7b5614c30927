package membership

import (
	"context"
	"fmt"
	"time"

	"ringlog/internal/ring"
	"ringlog/internal/ring/controller"
	"ringlog/internal/wait"
)

// registrationCheckInterval is how often a node that started before a repair checks its registration.
const registrationCheckInterval = 5 * time.Second

// repairRing replaces the bucket's missing or old ring by this node's, if a quorum of every partition confirms it.
func (t *term) repairRing(ctx context.Context, damage error) error {
	s := t.service
	current := s.stored.Load().Ring
	if current == nil {
		return fmt.Errorf("%w: %w", damage, controller.ErrStaleRing)
	}
	if err := controller.ConfirmRing(current, s.pollNodes(ctx, current.GetServingNodes(), 0)); err != nil {
		return fmt.Errorf("%w: %w", damage, err)
	}
	ctx, cancel := context.WithTimeout(ctx, bucketTimeout)
	defer cancel()
	stored, err := ring.Restore(ctx, s.config.Bucket, current)
	if err != nil {
		return fmt.Errorf("%w: %w", damage, err)
	}
	s.config.Logger.Warn("repaired the ring from a quorum of every partition", "damage", damage, "version", stored.GetVersion())
	s.installRing(stored)
	return nil
}

// runRegistrationRestorer keeps this node's registration in the bucket, once a repair allows that, until ctx ends.
func (s *Service) runRegistrationRestorer(ctx context.Context) {
	for wait.Sleep(ctx, registrationCheckInterval) {
		if r := s.Current(); r == nil || !r.AllowsRestoring(s.config.Node) {
			continue
		}
		bucketContext, cancel := context.WithTimeout(ctx, bucketTimeout)
		if err := s.config.RestoreRegistration(bucketContext); err != nil {
			s.logFailure(ctx, "cannot restore the registration", err)
		}
		cancel()
	}
}
