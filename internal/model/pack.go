package model

// Series is the kind of a level-0 object, which follows from its ID. Each series is published at its own time, so a range
// of sequences for each keeps the sets of published IDs short.
type Series uint64

// PackSeriesCount is the number of series that hold packs.
const PackSeriesCount = 8

const (
	// FlushSeries holds the flushes of small tenants.
	FlushSeries Series = 0
	// The PackSeriesCount series from FirstPackSeries on hold packs, each those of one range of tenant IDs.
	FirstPackSeries Series = 1
	// DescriptorSeries holds the objects whose content is a PackDescriptor.
	DescriptorSeries = FirstPackSeries + PackSeriesCount

	seriesLength = LargeTenantSequence / 100
)

// GetSeries returns the series of a level-0 object. That of a large tenant's object exceeds DescriptorSeries.
func (id ID) GetSeries() Series { return Series(id.Sequence / seriesLength) }

// NewID returns the ID with the given number in s.
func (s Series) NewID(writer Incarnation, number uint64) ID {
	return ID{Writer: writer, Sequence: uint64(s)*seriesLength + number}
}

// IsPack reports whether s is a series of packs.
func (s Series) IsPack() bool { return s >= FirstPackSeries && s < DescriptorSeries }

// PackDescriptor states that each entry of the level-0 objects Replaced is in one of Packs, or in its tenant's manifest.
type PackDescriptor struct {
	Packs    IDSet `cbor:"1,keyasint"`
	Replaced IDSet `cbor:"2,keyasint"`
	// MaxTimestamp bounds the entries of Replaced.
	MaxTimestamp int64 `cbor:"3,keyasint"`
}
