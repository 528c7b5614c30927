package compactor

import (
	"context"

	"ringlog/internal/model"
	"ringlog/internal/storage/purge"
)

// StartLevel0Search is that of purge.Purger.
func (c *Compactor) StartLevel0Search(ctx context.Context, deletions map[string]model.Deletions) (*purge.Level0Search, error) {
	return c.newPurger().StartLevel0Search(ctx, deletions)
}
