package tenant

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"ringlog/internal/bucket"
	"ringlog/internal/model"
	"ringlog/internal/status"
)

const (
	formatVersion = 1
	rootKey       = "settings/root.json"
	// pageCount bounds what one change costs: with 30,000 tenants, each node reads a page of about 500.
	pageCount           = 64
	pageReadConcurrency = 16
	maxUpdateAttempts   = 20
	// updateBackoffStep is added to the longest delay after each failed attempt of an update.
	updateBackoffStep = 50 * time.Millisecond
)

// Registry reads and changes the overrides and tokens in the bucket. It caches nothing; nodes use a Store.
type Registry struct {
	bucket bucket.Bucket
}

// NewRegistry returns the registry in store.
func NewRegistry(store bucket.Bucket) *Registry { return &Registry{bucket: store} }

// updatePage applies modify to the page of id, then announces the new page version in the root. If only the second write
// fails, the change takes effect when the next change of that page is announced.
func (r *Registry) updatePage(ctx context.Context, id string, modify func(*page) error) error {
	index := getPageIndex(id)
	createPage := func() *page { return &page{Overrides: map[string]Overrides{}, Tokens: map[string]storedToken{}} }
	version, err := updateDocument(ctx, r.bucket, getPageKey(index), createPage, modify)
	if err != nil {
		return err
	}
	_, err = updateDocument(ctx, r.bucket, rootKey, func() *root { return new(root) }, func(current *root) error {
		current.PageVersions[index] = max(current.PageVersions[index], version)
		return nil
	})
	return err
}

// UpdateOverrides replaces the overrides of tenant, which take precedence over the configuration file, with the result
// of modify. modify may be called several times, and must be idempotent.
func (r *Registry) UpdateOverrides(ctx context.Context, tenant string, modify func(Overrides) (Overrides, error)) error {
	if err := model.ValidateTenantID(tenant); err != nil {
		return status.Errorf(status.InvalidArgument, "%w", err)
	}
	return r.updatePage(ctx, tenant, func(current *page) error {
		next, err := modify(current.Overrides[tenant])
		if next == (Overrides{}) {
			delete(current.Overrides, tenant)
		} else {
			current.Overrides[tenant] = next
		}
		return err
	})
}

// ListTokens returns every token, revoked ones included, oldest first.
func (r *Registry) ListTokens(ctx context.Context) ([]Token, error) {
	content, err := r.readChanges(ctx, &registryContent{})
	if err != nil {
		return nil, err
	}
	tokens := []Token{}
	for _, current := range content.pages {
		for _, stored := range current.Tokens {
			tokens = append(tokens, stored.Token)
		}
	}
	slices.SortFunc(tokens, func(a, b Token) int { return a.Created.Compare(b.Created) })
	return tokens, nil
}

// registryContent is an immutable copy of the registry.
type registryContent struct {
	rootETag bucket.ETag
	pages    [pageCount]page
}

// readChanges returns the current content. It reads only the pages that are newer than those of previous, and
// returns previous itself if the root did not change.
func (r *Registry) readChanges(ctx context.Context, previous *registryContent) (*registryContent, error) {
	var current root
	etag, err := readDocument(ctx, r.bucket, rootKey, previous.rootETag, &current)
	if errors.Is(err, bucket.ErrNotModified) || err == nil && etag == previous.rootETag {
		return previous, nil
	}
	if err != nil {
		return nil, err
	}
	content := &registryContent{rootETag: etag, pages: previous.pages}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(pageReadConcurrency)
	for index, version := range current.PageVersions {
		if version <= previous.pages[index].Version {
			continue
		}
		group.Go(func() error {
			target := &content.pages[index]
			*target = page{}
			_, err := readDocument(ctx, r.bucket, getPageKey(index), "", target)
			if err == nil && target.Version < version {
				return fmt.Errorf("%s has version %d, but %s requires %d", getPageKey(index), target.Version, rootKey, version)
			}
			return err
		})
	}
	return content, group.Wait()
}
