package membership

import (
	"context"

	"ringlog/internal/ring"
)

// AdvanceRingVersion calls ring.AdvanceVersion, and installs its result.
func (s *Service) AdvanceRingVersion(ctx context.Context) error {
	stored, err := ring.AdvanceVersion(ctx, s.config.Bucket, *s.stored.Load())
	if err == nil {
		s.installRing(stored)
	}
	return err
}
