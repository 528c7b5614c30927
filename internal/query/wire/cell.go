package wire

import (
	"bytes"
	"slices"

	"ringlog/internal/block"
	"ringlog/internal/model"
)

// Cell is a range of stream keys and a range of time. All copies of an entry lie in the same cells.
type Cell struct {
	Keys      block.KeyRange  `cbor:"1,keyasint"`
	TimeRange model.TimeRange `cbor:"2,keyasint"`
}

// NewCell returns a cell that contains every entry that selector matches in timeRange.
func NewCell(selector model.Selector, timeRange model.TimeRange) Cell {
	for _, matcher := range selector {
		if matcher.Type == model.MatchEqual && matcher.Name == model.ServiceNameLabel {
			return Cell{Keys: getServiceKeys([]byte(matcher.Value)), TimeRange: timeRange}
		}
	}
	return Cell{TimeRange: timeRange}
}

// getServiceKeys returns the range of exactly the keys of service, or of all keys if it is empty or not a label value.
func getServiceKeys(service []byte) block.KeyRange {
	if len(service) == 0 || slices.Contains(service, model.KeySeparator) {
		return block.KeyRange{}
	}
	keys := block.KeyRange{From: append(bytes.Clone(service), model.KeySeparator), To: bytes.Clone(service)}
	keys.To[len(service)-1]++
	return keys
}

// GetServiceFilter returns zero, unless the keys of c are those of one service.
func (c Cell) GetServiceFilter() model.ServiceFilter {
	service, _, _ := bytes.Cut(c.Keys.From, []byte{model.KeySeparator})
	if len(c.Keys.To) == 0 || !bytes.Equal(c.Keys.To, getServiceKeys(service).To) {
		return 0
	}
	return model.NewServiceFilter(c.Keys.From)
}

// OverlapsKeys reports whether c may contain a key from firstKey to lastKey. Empty keys are unknown bounds.
func (c Cell) OverlapsKeys(firstKey, lastKey []byte) bool {
	return len(lastKey) == 0 || c.Keys.Overlaps(firstKey, lastKey)
}

// NewScanOptions returns options that select the whole entries of selector in c.
func (c Cell) NewScanOptions(selector model.Selector) block.ScanOptions {
	return block.ScanOptions{Selector: selector, KeyRange: c.Keys, TimeRange: c.TimeRange}
}
