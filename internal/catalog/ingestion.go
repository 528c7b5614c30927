package catalog

import "math"

// IngestionCounter is the running sum of the raw bytes that a tenant has published. It changes in the same conditional PUT
// as the objects, so no failure makes the two disagree. The removal of a duplicate lowers it; expiry and deletion do not.
type IngestionCounter struct {
	_        struct{} `cbor:",toarray"`
	RawBytes int64
	// ResetVersion is the epoch of the latest rebuilt root, or 0. Only sums with the same ResetVersion are comparable.
	ResetVersion uint64
}

// GetIngestionCounter returns the counter as of m.
func (m *Manifest) GetIngestionCounter() IngestionCounter { return m.snapshot.Value.Ingestion }

// getIngestedBytes returns the effect of c on an IngestionCounter. If c drops both duplicates and other entries, each
// duplicate counts with the mean size of all dropped entries.
func (c *Change) getIngestedBytes() int64 {
	var rawBytes, entryCount int64
	for index := range c.Add {
		rawBytes += c.Add[index].Section.RawBytes
		entryCount += c.Add[index].Section.EntryCount
	}
	if len(c.Remove) == 0 {
		return rawBytes
	}
	for index := range c.Remove {
		rawBytes -= c.Remove[index].Section.RawBytes
		entryCount -= c.Remove[index].Section.EntryCount
	}
	return int64(math.Round(float64(rawBytes) * float64(c.DuplicateCount) / float64(max(-entryCount, 1))))
}
