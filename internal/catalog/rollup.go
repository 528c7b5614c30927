package catalog

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"ringlog/internal/envelope"
	"ringlog/internal/model"
)

// Rollup says which label names and services an object has, or all objects below a page. A page's roll-up is stored in that
// immutable page, and a range read fetches it. Late data, compaction and retention replace pages, so no roll-up is ever out of
// date, and none needs a PUT of its own. A reader that finds no roll-up descends to the next level.
type Rollup struct {
	// LabelNames and Services are sorted. RawBytes has an element for each service.
	LabelNames []string `cbor:"1,keyasint"`
	Services   []string `cbor:"2,keyasint"`
	RawBytes   []int64  `cbor:"3,keyasint"`
	// PurgeDigest is that of the object, or 0 for a page.
	PurgeDigest uint64 `cbor:"-"`
	// TimeRange comes from the object or from the page's reference.
	TimeRange model.TimeRange `cbor:"-"`
}

var rollupFormat = envelope.Format{Magic: "RLU", Version: 1}

// Larger roll-ups are omitted. That of an object is read with each manifest page that lists it.
const (
	maxObjectRollupBytes = 8 << 10
	maxPageRollupBytes   = 256 << 10
)

// RollupBuilder computes a Rollup.
type RollupBuilder struct {
	labelNames   map[string]bool
	serviceBytes map[string]int64
}

// NewRollupBuilder returns an empty builder.
func NewRollupBuilder() *RollupBuilder {
	return &RollupBuilder{labelNames: map[string]bool{}, serviceBytes: map[string]int64{}}
}

// AddLabelNames adds those of names that b lacks.
func (b *RollupBuilder) AddLabelNames(names []string) {
	for _, name := range names {
		b.labelNames[name] = true
	}
}

// AddService adds entries of service with rawBytes of lines and metadata.
func (b *RollupBuilder) AddService(service string, rawBytes int64) {
	b.serviceBytes[service] += rawBytes
}

func (b *RollupBuilder) addRollup(rollup *Rollup) {
	b.AddLabelNames(rollup.LabelNames)
	for index, service := range rollup.Services {
		b.AddService(service, rollup.RawBytes[index])
	}
}

// encodeRollup returns nil for a roll-up of more than maxBytes.
func (b *RollupBuilder) encodeRollup(maxBytes int) ([]byte, error) {
	rollup := Rollup{
		LabelNames: slices.Sorted(maps.Keys(b.labelNames)), Services: slices.Sorted(maps.Keys(b.serviceBytes)),
	}
	for _, service := range rollup.Services {
		rollup.RawBytes = append(rollup.RawBytes, b.serviceBytes[service])
	}
	encoded, err := cbor.Marshal(&rollup)
	if len(encoded) > maxBytes {
		return nil, nil
	}
	return encoded, err
}

// SetRollup sets o.Rollup from a builder that has all entries of o.
func (o *Object) SetRollup(builder *RollupBuilder) (err error) {
	o.Rollup, err = builder.encodeRollup(maxObjectRollupBytes)
	return err
}

// DecodeRollup decodes o.Rollup, which must not be empty.
func (o *Object) DecodeRollup() (*Rollup, error) {
	rollup := &Rollup{TimeRange: o.Section.TimeRange, PurgeDigest: o.PurgeDigest}
	if err := rollup.decode(o.Rollup); err != nil {
		return nil, fmt.Errorf("decode the roll-up of object %s: %w", o.Key(), err)
	}
	return rollup, nil
}

func (r *Rollup) decode(encoded []byte) error {
	err := envelope.UnmarshalCBOR(encoded, r)
	if err == nil && len(r.Services) != len(r.RawBytes) {
		return fmt.Errorf("%w: %d services have %d sizes", envelope.ErrCorrupt, len(r.Services), len(r.RawBytes))
	}
	return err
}

// visitRollups calls visit in order with the roll-ups of references, which must all have one.
func (s *Store) visitRollups(ctx context.Context, tenant string, references []pageReference, visit func(pageReference, *Rollup)) error {
	for batch := range slices.Chunk(references, maxParallelPageReads) {
		rollups := make([]Rollup, len(batch))
		err := s.environment.RunTasks(len(batch), maxParallelPageReads, func(index int) error {
			key := batch[index].ID.formatKey(tenant, pageSuffix)
			if err := s.readRollup(ctx, key, batch[index], &rollups[index]); err != nil {
				return fmt.Errorf("read the roll-up of object %s: %w", key, err)
			}
			return nil
		})
		if err != nil {
			return err
		}
		for index, reference := range batch {
			visit(reference, &rollups[index])
		}
	}
	return nil
}

func (s *Store) readRollup(ctx context.Context, key string, reference pageReference, dst *Rollup) error {
	data := make([]byte, reference.RollupLength)
	if err := s.bucket.ReadRange(ctx, key, int64(reference.RollupOffset), data); err != nil {
		return err
	}
	encoded, err := rollupFormat.Unwrap(data)
	if err != nil {
		return err
	}
	dst.TimeRange = reference.TimeRange
	return dst.decode(encoded)
}

// buildPageRollup returns the stored roll-up of content, or nil if it gets none. That of an interior page costs a read for
// each child, so it is built only when all objects are sealed. The pages that each round rewrites are not.
func (s *Store) buildPageRollup(ctx context.Context, tenant string, content *page) ([]byte, error) {
	if slices.ContainsFunc(content.Objects, func(object Object) bool { return len(object.Rollup) == 0 }) ||
		slices.ContainsFunc(content.Children, func(child pageReference) bool { return child.RollupLength == 0 || child.UnsealedCount > 0 }) {
		return nil, nil
	}
	builder := NewRollupBuilder()
	for index := range content.Objects {
		rollup, err := content.Objects[index].DecodeRollup()
		if err != nil {
			return nil, err
		}
		builder.addRollup(rollup)
	}
	if s.visitRollups(ctx, tenant, content.Children, func(_ pageReference, rollup *Rollup) { builder.addRollup(rollup) }) != nil {
		return nil, nil //nolint:nilerr // A damaged page must not fail the commits to its siblings.
	}
	encoded, err := builder.encodeRollup(maxPageRollupBytes)
	if len(encoded) == 0 {
		return nil, err
	}
	return rollupFormat.Wrap(encoded), nil
}
