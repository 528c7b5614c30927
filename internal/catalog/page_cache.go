package catalog

import (
	"context"
	"slices"
	"sync"
	"time"
	"unsafe"
)

// A tenant with slices replaces a leaf about once a second, and its searches list the leaves of 15 minutes. The cache
// evicts by frequency, so it would keep the replaced leaves, which were popular, and refuse their successors. The
// committer, which also serves the searches, therefore caches the pages that it writes, and evicts those that it has
// replaced.

const (
	// cacheEntryOverheadBytes approximates the memory of a cache entry and of the structures that hold a page.
	cacheEntryOverheadBytes = 512
	// replacedPageLifetime lets the readers of the previous roots finish.
	replacedPageLifetime = 10 * time.Second
)

func (p *page) estimateMemory() int {
	size := cacheEntryOverheadBytes + len(p.storedRollup) + len(p.Children)*int(unsafe.Sizeof(pageReference{}))
	isCounted := map[*byte]bool{}
	for index := range p.Objects {
		object := &p.Objects[index]
		size += int(unsafe.Sizeof(*object)) + len(object.Section.Tenant) + len(object.MinKey) + len(object.MaxKey) +
			len(object.RollupDetails)
		if rollup := unsafe.SliceData(object.Rollup); !isCounted[rollup] {
			size, isCounted[rollup] = size+len(object.Rollup), true
		}
	}
	return size
}

// cachePage caches content, which nothing else refers to yet. It makes equal roll-ups share their memory: they are two
// thirds of a leaf, and most of a tenant's slices have the same label names and services.
func (s *Store) cachePage(key string, content *page) {
	distinct := map[string][]byte{}
	for index := range content.Objects {
		object := &content.Objects[index]
		if equal, isKnown := distinct[string(object.Rollup)]; isKnown {
			object.Rollup = equal
		} else {
			distinct[string(object.Rollup)] = object.Rollup
		}
	}
	s.pages.Set(key, content)
}

func (s *Store) getPage(ctx context.Context, tenant string, id ObjectID) (*page, error) {
	key := id.formatKey(tenant, pageSuffix)
	if cached, ok := s.pages.GetIfPresent(key); ok {
		return cached, nil
	}
	loaded, err := s.readPage(ctx, key)
	if err == nil {
		s.cachePage(key, loaded)
	}
	return loaded, err
}

// replacedPages holds the keys of the pages that this Store's commits have replaced, oldest first.
type replacedPages struct {
	mutex   sync.Mutex
	commits []replacement
}

type replacement struct {
	keys []string
	time time.Time
}

// evictReplacedPages notes keys, and evicts those that earlier calls have noted at least replacedPageLifetime ago.
func (s *Store) evictReplacedPages(keys []string) {
	queue, now := &s.replaced, s.environment.MonotonicNow()
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	for len(queue.commits) > 0 && now.Sub(queue.commits[0].time) >= replacedPageLifetime {
		for _, key := range queue.commits[0].keys {
			s.pages.Invalidate(key)
		}
		queue.commits = queue.commits[1:]
	}
	if len(keys) > 0 {
		queue.commits = append(queue.commits, replacement{slices.Clone(keys), now})
	}
}
