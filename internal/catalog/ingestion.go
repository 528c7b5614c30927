package catalog

import (
	"context"

	"ringlog/internal/model"
)

// IngestionCounter is the size of the distinct entries that a tenant has published, plus that of the duplicates that its manifest
// lists outside spare objects. It changes in the same conditional PUT as the objects, so no failure makes the two disagree.
type IngestionCounter struct {
	_        struct{} `cbor:",toarray"`
	RawBytes int64
	// ResetVersion is the epoch of the latest rebuilt root, or 0. Only sums with the same ResetVersion are comparable.
	ResetVersion uint64
}

// Credit is what the IngestionCounter must omit of a Change: the duplicates among the entries that it removes or, if it removes no
// object, the added entries that the manifest may have had and lost.
type Credit struct {
	RawBytes int64
	// IsUpperBound is set if RawBytes may include entries that are no copies.
	IsUpperBound bool
}

// CreditFunc returns the Credit of change if that applies to current.
type CreditFunc func(ctx context.Context, current *Manifest, change Change) (Credit, error)

// GetIngestionCounter returns the counter as of m.
func (m *Manifest) GetIngestionCounter() IngestionCounter { return m.snapshot.Value.Ingestion }

// LimitCredit returns creditBytes, the Credit of a publication, or the counted bytes that m no longer lists if those are fewer. A copy
// of any other entry raises the counter to at most the size of the distinct entries.
func (m *Manifest) LimitCredit(ctx context.Context, creditBytes int64) int64 {
	current := &m.snapshot.Value
	// A rebuilt root, and one with an unknown expiry, has entries that it has not counted. Any other expiry rarely leaves a lower limit.
	if creditBytes <= 0 || current.Ingestion.ResetVersion != 0 || len(current.Expiries) > 0 {
		return creditBytes
	}
	// The sum below visits every object, in a commit that the tenant's other publications wait for.
	const maxSummedObjects = 1 << 18
	if current.Tree.summarize().ObjectCount > maxSummedObjects {
		return creditBytes
	}
	removedBytes := current.Ingestion.RawBytes
	if err := m.VisitObjects(ctx, model.AllTime, func(object *Object) bool {
		removedBytes -= object.getCountedBytes()
		return true
	}); err != nil {
		return creditBytes
	}
	return min(creditBytes, max(0, removedBytes))
}

// getCountedBytes returns the share of o in the IngestionCounter.
func (o *Object) getCountedBytes() int64 {
	if o.IsSpare {
		return 0
	}
	return o.Section.RawBytes
}

// ListPublishedObjects returns the objects whose entries c adds to the IngestionCounter if it removes none.
func (c *Change) ListPublishedObjects() []Object {
	return append(OmitSpareObjects(c.Add), clearSpareFlags(c.dependents)...)
}

// SumRawBytes returns the size of the entries of those objects that are not spare.
func SumRawBytes(objects []Object) (rawBytes int64) {
	for index := range objects {
		rawBytes += objects[index].getCountedBytes()
	}
	return rawBytes
}

// measureIngestedBytes returns the effect of c on the IngestionCounter of current, and whether that may be too low.
func (c *Change) measureIngestedBytes(ctx context.Context, current *Manifest) (rawBytes int64, hasOmission bool, err error) {
	if len(c.Remove) == 0 || c.MeasureCredit == nil && (c.DuplicateCount > 0 || hasSpareObject(c.Add)) {
		rawBytes = SumRawBytes(c.Add) - SumRawBytes(c.Remove)
	}
	rawBytes += SumRawBytes(clearSpareFlags(c.dependents))
	if c.MeasureCredit == nil {
		return rawBytes, false, nil
	}
	credit, err := c.MeasureCredit(ctx, current, *c)
	return rawBytes - credit.RawBytes, credit.IsUpperBound && credit.RawBytes > 0, err
}
