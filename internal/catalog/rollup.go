package catalog

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"ringlog/internal/bucket/document"
	"ringlog/internal/envelope"
	"ringlog/internal/model"
)

// Rollup says which label names and services an object has, or all objects below a page. A page's roll-up is stored in that
// immutable page, and a range read fetches it. Late data, compaction, purges and retention replace pages, so no roll-up is ever
// out of date, and none needs a PUT of its own. A reader that finds no roll-up descends to the next level.
//
// A roll-up is a union, so copies of an entry do not affect it. It describes the stored entries, deleted or not.
type Rollup struct {
	// LabelNames and Services are sorted. An empty service stands for the streams without that label.
	LabelNames []string `cbor:"1,keyasint"`
	Services   []string `cbor:"2,keyasint"`
}

// RollupResolver reports whether its query needs nothing further from the objects of rollup, which lie in timeRange. It must not
// modify rollup.
type RollupResolver func(rollup *Rollup, timeRange model.TimeRange) bool

var rollupFormat = envelope.Format{Magic: "RLU", Version: 1}

// Larger roll-ups are omitted. That of an object is read with each manifest page that lists it.
const (
	maxObjectRollupBytes = 2 << 10
	maxPageRollupBytes   = 256 << 10
)

// encode returns nil if the result would exceed maxBytes.
func (r *Rollup) encode(maxBytes int) ([]byte, error) {
	encoded, err := cbor.Marshal(r)
	if len(encoded) > maxBytes {
		return nil, nil
	}
	return encoded, err
}

// SetRollup sets o.Rollup, unless rollup is too large.
func (o *Object) SetRollup(rollup Rollup) (err error) {
	o.Rollup, err = rollup.encode(maxObjectRollupBytes)
	return err
}

// GetRollup returns nil if o has no valid roll-up. A query then reads its index.
func (o *Object) GetRollup() *Rollup {
	rollup := new(Rollup)
	if len(o.Rollup) == 0 || envelope.UnmarshalCBOR(o.Rollup, rollup) != nil {
		return nil
	}
	return rollup
}

// VisitUnresolvedObjects is VisitObjects without the pages and the objects for which resolve, which may be nil, returns true.
func (m *Manifest) VisitUnresolvedObjects(ctx context.Context, timeRange model.TimeRange, resolve RollupResolver, visit func(*Object) bool) (err error) {
	var unread []pageReference
	var objects []Object
	for pages := []*page{&m.snapshot.Value.Tree}; len(pages) > 0; {
		var children []pageReference
		for _, parent := range pages {
			objects, children = parent.appendOverlapping(objects[:0], children, timeRange)
			for index := range objects {
				if !resolve.resolvesObject(&objects[index]) && !visit(&objects[index]) {
					return nil
				}
			}
		}
		if unread, err = m.appendUnresolved(ctx, unread, children, resolve); err != nil {
			return err
		}
		count := min(len(unread), maxParallelPageReads)
		if pages, err = m.getPages(ctx, unread[:count]); err != nil {
			return err
		}
		unread = unread[count:]
	}
	return nil
}

func (resolve RollupResolver) resolvesObject(object *Object) bool {
	if resolve == nil {
		return false
	}
	rollup := object.GetRollup()
	return rollup != nil && resolve(rollup, object.Section.TimeRange)
}

func (m *Manifest) appendUnresolved(ctx context.Context, unread, children []pageReference, resolve RollupResolver) ([]pageReference, error) {
	if resolve == nil || m.usesPageCopies {
		return append(unread, children...), nil
	}
	err := m.store.visitRollups(ctx, m.tenant, children, func(child pageReference, rollup *Rollup) {
		if rollup == nil || !resolve(rollup, child.TimeRange) {
			unread = append(unread, child)
		}
	})
	return unread, err
}

// visitRollups calls visit in order with the roll-up of each of references, or with nil if it has none.
func (s *Store) visitRollups(ctx context.Context, tenant string, references []pageReference, visit func(pageReference, *Rollup)) error {
	for batch := range slices.Chunk(references, maxParallelPageReads) {
		rollups := make([]*Rollup, len(batch))
		err := s.environment.RunTasks(len(batch), maxParallelPageReads, func(index int) (err error) {
			if batch[index].RollupLength > 0 {
				rollups[index], err = s.getRollup(ctx, tenant, batch[index])
			}
			return err
		})
		if err != nil {
			return err
		}
		for index, reference := range batch {
			visit(reference, rollups[index])
		}
	}
	return nil
}

func (s *Store) getRollup(ctx context.Context, tenant string, reference pageReference) (*Rollup, error) {
	key := reference.ID.formatKey(tenant, pageSuffix)
	cacheKey := key + "/rollup"
	cached, isCached := s.pages.GetIfPresent(cacheKey)
	if !isCached {
		cached = &page{storedRollup: make([]byte, reference.RollupLength)}
		if err := s.bucket.ReadRange(ctx, key, int64(reference.RollupOffset), cached.storedRollup); err != nil {
			return nil, fmt.Errorf("read the roll-up of a manifest page: %w", err)
		}
	}
	rollup := new(Rollup)
	if err := document.DecodeCBOR(rollupFormat, cached.storedRollup, rollup); err != nil {
		return nil, fmt.Errorf("decode the roll-up of object %s: %w", key, err)
	}
	if !isCached {
		s.pages.Set(cacheKey, cached)
	}
	return rollup, nil
}

// buildPageRollup returns the stored roll-up of content, or nil if it gets none. That of an interior page costs a read for
// each child, so it is built only when all objects are sealed. The pages that each round rewrites are not.
func (s *Store) buildPageRollup(ctx context.Context, tenant string, content *page) ([]byte, error) {
	if slices.ContainsFunc(content.Children, func(child pageReference) bool { return child.RollupLength == 0 || child.UnsealedCount > 0 }) {
		return nil, nil
	}
	labelNames, services, isComplete := map[string]bool{}, map[string]bool{}, true
	addRollup := func(_ pageReference, rollup *Rollup) {
		if isComplete = isComplete && rollup != nil && len(labelNames)+len(services) < maxPageRollupBytes/2; isComplete {
			for _, name := range rollup.LabelNames {
				labelNames[name] = true
			}
			for _, service := range rollup.Services {
				services[service] = true
			}
		}
	}
	// Most objects of a leaf repeat the roll-up of another one.
	isAdded := map[string]bool{}
	for index := range content.Objects {
		if object := &content.Objects[index]; !isAdded[string(object.Rollup)] {
			isAdded[string(object.Rollup)] = true
			addRollup(pageReference{}, object.GetRollup())
		}
	}
	if s.visitRollups(ctx, tenant, content.Children, addRollup) != nil || !isComplete {
		return nil, nil //nolint:nilerr // A damaged page must not fail the commits to its siblings.
	}
	rollup := Rollup{LabelNames: slices.Sorted(maps.Keys(labelNames)), Services: slices.Sorted(maps.Keys(services))}
	encoded, err := rollup.encode(maxPageRollupBytes)
	if len(encoded) == 0 {
		return nil, err
	}
	return rollupFormat.Wrap(encoded), nil
}
