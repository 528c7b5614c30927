package catalog

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/document"
	"ringlog/internal/envelope"
	"ringlog/internal/model"
)

// page is a node of a manifest's copy-on-write B-tree. A leaf has only Objects and an interior page only Children,
// both in sortKey order. The root may have both: its Objects are recent additions that are in no leaf yet.
// A page is immutable once it is stored or cached.
type page struct {
	_        struct{} `cbor:",toarray"`
	Objects  []Object
	Children []pageReference
	// storedRollup is the only field of an entry of the cache that holds the roll-up of a page.
	storedRollup []byte
}

// pageReference locates a page and summarizes the objects below it.
type pageReference struct {
	_             struct{} `cbor:",toarray"`
	ID            ObjectID
	First         sortKey
	TimeRange     model.TimeRange
	ObjectCount   int64
	UnsealedCount int64
	// RollupOffset and RollupLength locate the Rollup in the stored page. Both are 0 if there is none.
	RollupOffset, RollupLength uint32
}

// UnmarshalCBOR also decodes a reference of the earlier formats, which lacks the last two fields.
func (r *pageReference) UnmarshalCBOR(data []byte) error {
	const arrayOfFive, arrayOfSeven = 0x85, 0x87
	if data[0] == arrayOfFive {
		data = slices.Concat([]byte{arrayOfSeven}, data[1:], []byte{0, 0})
	}
	type referenceWithoutMethods pageReference
	return envelope.UnmarshalCBOR(data, (*referenceWithoutMethods)(r))
}

// summarize returns a reference to p, without an ID.
func (p *page) summarize() pageReference {
	summary := pageReference{TimeRange: model.EmptyTimeRange, ObjectCount: int64(len(p.Objects))}
	for index := range p.Objects {
		object := &p.Objects[index]
		if index == 0 {
			summary.First = object.getSortKey()
		}
		summary.TimeRange = summary.TimeRange.Union(object.Section.TimeRange)
		if !object.IsSealed {
			summary.UnsealedCount++
		}
	}
	for index, child := range p.Children {
		if index == 0 {
			summary.First = child.First
		}
		summary.TimeRange = summary.TimeRange.Union(child.TimeRange)
		summary.ObjectCount += child.ObjectCount
		summary.UnsealedCount += child.UnsealedCount
	}
	return summary
}

func (s *Store) readPage(ctx context.Context, key string) (*page, error) {
	data, _, err := s.bucket.Get(ctx, key, "")
	if errors.Is(err, bucket.ErrNotFound) {
		return nil, fmt.Errorf("%w: %w", errMissingPage, err)
	}
	if err != nil {
		return nil, fmt.Errorf("read manifest page: %w", err)
	}
	return decodePage(key, data)
}

// unsealChildren makes the references of a page of format 1 agree with Object.UnmarshalCBOR.
func (p *page) unsealChildren() {
	for index := range p.Children {
		p.Children[index].UnsealedCount = p.Children[index].ObjectCount
	}
}

func decodePage(key string, data []byte) (*page, error) {
	loaded := new(page)
	err := document.DecodeCBOR(documentFormat, data, loaded)
	loaded.unsealChildren()
	if errors.Is(err, envelope.ErrUnsupportedVersion) {
		err = document.DecodeCBOR(manifestFormat, data, loaded)
	}
	if errors.Is(err, envelope.ErrUnsupportedVersion) {
		err = loaded.decodeCurrentFormat(data)
	}
	if err != nil {
		return nil, fmt.Errorf("decode object %s: %w", key, err)
	}
	return loaded, nil
}

func (p *page) decodeCurrentFormat(data []byte) error {
	payload, err := pageFormat.Unwrap(data)
	if errors.Is(err, envelope.ErrUnsupportedVersion) {
		payload, err = pageFormat4.Unwrap(data)
	}
	if err == nil {
		_, err = envelope.UnmarshalFirstCBOR(payload, p)
	}
	if err != nil && !errors.Is(err, envelope.ErrUnsupportedVersion) {
		return fmt.Errorf("%w: %w", document.ErrCorrupt, err)
	}
	return err
}

// encodePage locates storedRollup, which may be empty, in reference.
func encodePage(content *page, storedRollup []byte, reference *pageReference) ([]byte, error) {
	payload, err := cbor.Marshal(content)
	if len(storedRollup) > 0 {
		reference.RollupOffset, reference.RollupLength = uint32(len(pageFormat.Magic)+1+len(payload)), uint32(len(storedRollup))
	}
	format := pageFormat
	if hasSpareObject(content.Objects) {
		format = pageFormat4
	}
	return format.Wrap(append(payload, storedRollup...)), err
}

// preparePage returns the reference to a new page with content, and a function that stores that page.
func (s *Store) preparePage(ctx context.Context, tenant string, epoch uint64, content *page,
) (_ pageReference, upload func() error, _ error) {
	reference := content.summarize()
	reference.ID = s.allocateID(epoch)
	rollup, err := s.buildPageRollup(ctx, tenant, content)
	if err != nil {
		return reference, nil, err
	}
	data, err := encodePage(content, rollup, &reference)
	key, isRecent := reference.ID.formatKey(tenant, pageSuffix), s.IsRecent(reference.TimeRange.Max)
	return reference, func() error {
		if isRecent {
			s.peers.StartCopy(ctx, Copy{Tenant: tenant, Key: key, Data: data})
		}
		return s.bucket.Put(ctx, key, data)
	}, err
}

func (s *Store) putPage(ctx context.Context, tenant string, epoch uint64, content *page) (pageReference, error) {
	reference, upload, err := s.preparePage(ctx, tenant, epoch, content)
	if err != nil {
		return reference, err
	}
	return reference, upload()
}
