package catalog

import (
	"context"
	"fmt"
	"slices"
	"unsafe"

	"github.com/fxamacker/cbor/v2"

	"ringlog/internal/bucket/document"
	"ringlog/internal/envelope"
	"ringlog/internal/model"
)

// Rollup holds the labels and the hourly totals of an object, or of the objects below a page. A page's roll-up is stored in that
// immutable page, and a range read fetches it. Late data, compaction, purges and retention replace pages, so no roll-up is ever
// out of date, and none needs a PUT of its own. A reader that finds no roll-up descends to the next level.
//
// A roll-up describes the stored entries, deleted or not. That of a page omits spare objects.
// All fields but Totals are unions, which copies of an entry do not affect.
type Rollup struct {
	// LabelNames and Services are sorted. An empty service stands for the streams without that label.
	LabelNames []string `cbor:"1,keyasint"`
	Services   []string `cbor:"2,keyasint"`
	RollupDetails
	// ExcludedObjects holds the objects below the page that the other fields do not describe.
	ExcludedObjects []Object `cbor:"6,keyasint,omitempty"`
	// ObjectCount includes ExcludedObjects.
	ObjectCount int64 `cbor:"-"`
}

// RollupDetails is empty unless all objects of its roll-up are checked, so Totals has each entry once (I13).
type RollupDetails struct {
	// Totals is set by SetTotals, and read by VisitTotals.
	Totals []byte `cbor:"3,keyasint,omitempty"`
	// MetadataNames is sorted.
	MetadataNames []string `cbor:"4,keyasint,omitempty"`
	// LabelValues holds all values of some labels, sorted.
	LabelValues map[string][]string `cbor:"5,keyasint,omitempty"`
}

// ExtractTotals returns a roll-up with only the fields that VisitTotals reads, and its approximate memory in bytes.
func (r *Rollup) ExtractTotals() (_ *Rollup, size int64) {
	const stringHeaderBytes = 16
	for _, service := range r.Services {
		size += int64(stringHeaderBytes + len(service))
	}
	return &Rollup{Services: r.Services, RollupDetails: RollupDetails{Totals: r.Totals}}, size + int64(len(r.Totals)) + int64(unsafe.Sizeof(*r))
}

// RollupResolver reports whether its query needs nothing further from the objects that rollup describes, which lie in timeRange. It
// must not modify rollup.
type RollupResolver func(rollup *Rollup, timeRange model.TimeRange) bool

var rollupFormat = envelope.Format{Magic: "RLU", Version: 1}

// Larger roll-ups, or their details, are omitted. That of an object is read with each manifest page that lists it.
const (
	maxObjectRollupBytes       = 2 << 10
	maxPageRollupBytes         = 256 << 10
	maxDetailedPageRollupBytes = 8 << 20
	maxPageTotals              = 1 << 18
	maxPageLabelValues         = 4096
	// The details of an object may take one byte for each sectionBytesPerDetailByte, and at least minRollupDetailBytes.
	minRollupDetailBytes      = 256
	sectionBytesPerDetailByte = 8 << 10
)

// MaxRollupDetailBytes bounds Object.RollupDetails.
const MaxRollupDetailBytes = 8 << 10

// rollupEncoding sorts the keys of maps, so that a simulation writes the same bytes in each run. Its options are valid.
var rollupEncoding, _ = cbor.EncOptions{Sort: cbor.SortCanonical}.EncMode()

// encodeWithinLimit returns nil if the result would exceed maxBytes.
func encodeWithinLimit(value any, maxBytes int) ([]byte, error) {
	encoded, err := rollupEncoding.Marshal(value)
	if len(encoded) > maxBytes {
		return nil, nil
	}
	return encoded, err
}

// SetRollup sets o.Rollup and o.RollupDetails, unless they are too large for o.Section.
func (o *Object) SetRollup(rollup Rollup) (err error) {
	maxBytes := int(min(max(o.Section.Length/sectionBytesPerDetailByte, minRollupDetailBytes), MaxRollupDetailBytes))
	o.RollupDetails = nil
	o.Rollup, err = encodeWithinLimit(Rollup{LabelNames: rollup.LabelNames, Services: rollup.Services}, max(maxBytes, maxObjectRollupBytes))
	if len(o.Rollup) == 0 || len(rollup.Totals) == 0 {
		return err
	}
	if o.RollupDetails, err = encodeWithinLimit(rollup.RollupDetails, maxBytes); len(o.RollupDetails) == 0 {
		rollup.LabelValues = nil
		o.RollupDetails, err = encodeWithinLimit(rollup.RollupDetails, maxBytes)
	}
	return err
}

func (o *Object) hasTotals() bool { return o.IsChecked && len(o.RollupDetails) > 0 }

// GetRollup returns nil if o has no valid roll-up. A query then reads its index.
func (o *Object) GetRollup() *Rollup {
	rollup := &Rollup{ObjectCount: 1}
	if len(o.Rollup) == 0 || envelope.UnmarshalCBOR(o.Rollup, rollup) != nil ||
		o.hasTotals() && envelope.UnmarshalCBOR(o.RollupDetails, &rollup.RollupDetails) != nil {
		return nil
	}
	return rollup
}

// VisitUnresolvedObjects is VisitObjects without the pages and the objects for which resolve, which may be nil, returns true.
// No object is described by two roll-ups for which it does.
func (m *Manifest) VisitUnresolvedObjects(ctx context.Context, timeRange model.TimeRange, resolve RollupResolver,
	visit func(*Object) bool,
) error {
	return m.visitUnresolvedLeaves(ctx, timeRange, resolve, func(leaf Leaf) bool {
		for index := range leaf.Objects {
			object := &leaf.Objects[index]
			if object.Section.TimeRange.Overlaps(timeRange) && !resolve.resolvesObject(object) && !visit(object) {
				return false
			}
		}
		return true
	})
}

// visitUnresolvedLeaves is VisitLeaves without the pages for which resolve, which may be nil, returns true. It visits
// the objects that their roll-ups exclude instead.
func (m *Manifest) visitUnresolvedLeaves(ctx context.Context, timeRange model.TimeRange, resolve RollupResolver,
	visit func(Leaf) bool,
) error {
	var unread, children []pageReference
	isStopped := false
	visitPage := func(content *page, reference pageReference) {
		if len(content.Objects) > 0 && reference.TimeRange.Overlaps(timeRange) && !isStopped {
			isStopped = !visit(Leaf{reference.ID, reference.TimeRange, content.Objects})
		}
		for _, child := range content.Children {
			if child.TimeRange.Overlaps(timeRange) {
				children = append(children, child)
			}
		}
	}
	visitRollup := func(child pageReference, rollup *Rollup) {
		if rollup != nil && resolve(rollup, child.TimeRange) {
			visitPage(&page{Objects: rollup.ExcludedObjects}, pageReference{TimeRange: GetTimeRange(rollup.ExcludedObjects)})
		} else {
			unread = append(unread, child)
		}
	}
	tree := &m.snapshot.Value.Tree
	visitPage(tree, pageReference{TimeRange: GetTimeRange(tree.Objects)})
	for !isStopped && len(unread)+len(children) > 0 {
		if resolve == nil || m.usesPageCopies {
			unread = append(unread, children...)
		} else if err := m.store.visitRollups(ctx, m.tenant, children, visitRollup); err != nil || isStopped {
			return err
		}
		batch := unread[:min(len(unread), maxParallelPageReads)]
		pages, err := m.getPages(ctx, batch)
		if err != nil {
			return err
		}
		unread, children = unread[len(batch):], children[:0]
		for index, content := range pages {
			visitPage(content, batch[index])
		}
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
	rollup := &Rollup{ObjectCount: reference.ObjectCount}
	if err := document.DecodeCBOR(rollupFormat, cached.storedRollup, rollup); err != nil {
		return nil, fmt.Errorf("decode the roll-up of object %s: %w", key, err)
	}
	if !isCached {
		s.pages.Set(cacheKey, cached)
	}
	return rollup, nil
}
