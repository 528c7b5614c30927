package compactor

import (
	"context"
	"errors"

	"ringlog/internal/bucket/document"
	"ringlog/internal/catalog"
)

// PublishFlushed publishes every level-0 object and deferred section that was stored before the call, without compacting any
// tenant. notices holds the objects that replicas have flushed, so that it can fail for one that is missing.
func (c *Compactor) PublishFlushed(ctx context.Context, notices catalog.Level0Set) error {
	publishErr := c.PublishAll(ctx)
	// Only the packs that are required by now can have entries of the earlier objects.
	missing, err := c.store.ListMissingLevel0(ctx)
	if publishErr == nil {
		publishErr = c.PublishRequiredPacks(ctx)
	}
	if c.config.Cluster != nil {
		c.dropNotices(ctx, publishErr != nil)
	}
	if err := errors.Join(publishErr, c.PublishDeferred(ctx), err); err != nil {
		return err
	}
	for _, expected := range []catalog.Level0Set{notices, missing} {
		unpublished, err := c.store.SelectUnpublished(ctx, expected)
		if err != nil {
			return err
		}
		for _, key := range unpublished.ListKeys() {
			return document.NewDamageError(key, "is missing, but a replica has flushed it")
		}
	}
	return nil
}
