package catalog

import "context"

// IngestionCounter is the size of the distinct entries that a tenant has published, plus that of the duplicates that its manifest
// lists. It changes in the same conditional PUT as the objects, so no failure makes the two disagree.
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

// SumRawBytes returns the size of the entries of objects.
func SumRawBytes(objects []Object) (rawBytes int64) {
	for index := range objects {
		rawBytes += objects[index].Section.RawBytes
	}
	return rawBytes
}

// measureIngestedBytes returns the effect of c on the IngestionCounter of current, and whether that may be too low.
func (c *Change) measureIngestedBytes(ctx context.Context, current *Manifest) (rawBytes int64, hasOmission bool, err error) {
	if len(c.Remove) == 0 || c.MeasureCredit == nil && c.DuplicateCount > 0 {
		rawBytes = SumRawBytes(c.Add) - SumRawBytes(c.Remove)
	}
	if c.MeasureCredit == nil {
		return rawBytes, false, nil
	}
	credit, err := c.MeasureCredit(ctx, current, *c)
	return rawBytes - credit.RawBytes, credit.IsUpperBound && credit.RawBytes > 0, err
}
