package compactor

import (
	"context"
	"errors"
	"fmt"

	"ringlog/internal/block"
	"ringlog/internal/bucket/document"
	"ringlog/internal/catalog"
)

// ErrSectionsDeferred means that PublishFlushed has published everything but deferred sections. The manifest of each tenant with one
// is unreadable, or fails CheckCompleteness.
var ErrSectionsDeferred = errors.New("the lines of a damaged tenant are not published")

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
		// Replicas never drop the notice of a missing object. The check below reports it, and any error of this one.
		unpublished, selectErr := c.store.SelectUnpublished(ctx, notices)
		c.dropNotices(ctx, publishErr != nil || selectErr != nil || len(unpublished) > 0)
	}
	deferredErr := c.PublishDeferred(ctx)
	if publishErr != nil || err != nil {
		return markPublicationDamage(errors.Join(publishErr, deferredErr, err))
	}
	for _, expected := range []catalog.Level0Set{notices, missing} {
		unpublished, err := c.store.SelectUnpublished(ctx, expected)
		if err != nil {
			return markPublicationDamage(err)
		}
		for _, key := range unpublished.ListKeys() {
			return markPublicationDamage(document.NewDamageError(key, "is missing, but a replica has flushed it"))
		}
	}
	if catalog.IsDamage(deferredErr) || errors.Is(deferredErr, block.ErrCorrupt) {
		return fmt.Errorf("%w: %w", ErrSectionsDeferred, deferredErr)
	}
	return deferredErr
}
