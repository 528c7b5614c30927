package catalog

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/singleflight"
)

// sharedReadTimeout bounds a manifest read that outlives the request that started it.
const sharedReadTimeout = 15 * time.Second

// revalidationTimeout is how long a reader waits for the successor of an expired root that its marks still prove current.
const revalidationTimeout = 100 * time.Millisecond

// ReadSharer returns the result of read, or that of a running call with the same key.
type ReadSharer func(ctx context.Context, key string, read func(context.Context) (*Manifest, error)) (*Manifest, error)

func newSystemReadSharer() ReadSharer {
	var reads singleflight.Group
	return func(ctx context.Context, key string, read func(context.Context) (*Manifest, error)) (*Manifest, error) {
		results := reads.DoChan(key, func() (any, error) {
			readContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), sharedReadTimeout)
			defer cancel()
			return read(readContext)
		})
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case result := <-results:
			return result.Val.(*Manifest), result.Err
		}
	}
}

// Catalog is a Store whose concurrent reads of one manifest share a bucket request.
type Catalog struct {
	*Store
	shareRead ReadSharer
}

// New returns a Catalog.
func New(config Config) *Catalog {
	if config.ShareRead == nil {
		config.ShareRead = newSystemReadSharer()
	}
	return &Catalog{Store: NewStore(config), shareRead: config.ShareRead}
}

// GetManifest returns a manifest of the tenant that is fresh enough for marks, from the cache if possible.
func (c *Catalog) GetManifest(ctx context.Context, tenant string, marks Marks) (*Manifest, error) {
	required := c.freshness.observeMarks(tenant, marks)
	cached := c.getCachedRoot(tenant, required)
	if cached != nil && !c.isExpired(cached) {
		return c.newManifest(tenant, cached.snapshot), nil
	}
	if cached != nil {
		var cancel func()
		ctx, cancel = context.WithTimeout(ctx, revalidationTimeout)
		defer cancel()
	}
	// Callers share a read only if they require the same logical time, which every one of them has seen pass.
	manifest, err := c.shareRead(ctx, fmt.Sprintf("%d/%s", required, tenant), func(ctx context.Context) (*Manifest, error) {
		manifest, err := c.refreshManifest(ctx, tenant)
		if cached != nil && IsUnreadable(err) {
			cached.isRefuted.Store(true)
		}
		return manifest, err
	})
	if err != nil && cached != nil && !IsUnreadable(err) {
		return c.newManifest(tenant, cached.snapshot), nil
	}
	return manifest, err
}
