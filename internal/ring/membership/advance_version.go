package membership

import (
	"context"

	"ringlog/internal/ring"
)

// AdvanceRingVersion calls ring.AdvanceVersion, and installs its result on each node that answers. The others learn it from the controller.
func (s *Service) AdvanceRingVersion(ctx context.Context) error {
	stored, err := ring.AdvanceVersion(ctx, s.config.Bucket, *s.stored.Load())
	if err == nil {
		s.installRing(stored)
		if stored.Ring != nil {
			s.pollNodes(ctx, stored.Ring.GetServingNodes(), stored.GetVersion())
		}
	}
	return err
}
