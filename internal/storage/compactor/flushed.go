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
	return c.finishPublication(ctx, notices, c.PrepareAndPublishAll(ctx, notices))
}

// PublishNoticed is PublishFlushed without the objects that no query needs, if notices is from a quorum of each partition that has just
// flushed. Their entries are unacknowledged, or copies.
func (c *Compactor) PublishNoticed(ctx context.Context, notices catalog.Level0Set) error {
	missing, err := c.store.ListMissingLevel0(ctx)
	if err != nil {
		return err
	}
	selected := catalog.Level0Set{}
	for _, source := range append(notices.ListSources(), missing.ListSources()...) {
		selected[source.Partition] = selected[source.Partition].Union(source.IDs)
	}
	return c.finishPublication(ctx, notices, c.PublishSelected(ctx, selected))
}

// prepareAndPublishAllWithPacks is PublishAllWithPacks with the preparation of PrepareAndPublishAll.
func (c *Compactor) prepareAndPublishAllWithPacks(ctx context.Context) error {
	var notices catalog.Level0Set
	if c.config.ListNotices != nil {
		listContext, cancel := context.WithTimeout(ctx, noticeTimeout)
		defer cancel()
		notices, _ = c.config.ListNotices(listContext) // A missing notice only causes a needless preparation.
	}
	if err := c.PrepareAndPublishAll(ctx, notices); err != nil {
		return err
	}
	return c.PublishRequiredPacks(ctx)
}

// finishPublication is the part of PublishFlushed that follows the publication with the result publishErr.
func (c *Compactor) finishPublication(ctx context.Context, notices catalog.Level0Set, publishErr error) error {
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
