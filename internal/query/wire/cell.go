package wire

import (
	"bytes"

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
		service := []byte(matcher.Value)
		last := len(service) - 1
		if matcher.Type == model.MatchEqual && matcher.Name == model.ServiceNameLabel && last >= 0 &&
			service[last] != model.KeySeparator {
			return Cell{
				Keys: block.KeyRange{
					From: append(bytes.Clone(service), model.KeySeparator), To: append(service[:last], service[last]+1),
				},
				TimeRange: timeRange,
			}
		}
	}
	return Cell{TimeRange: timeRange}
}

// OverlapsKeys reports whether c may contain a key from firstKey to lastKey. Empty keys are unknown bounds.
func (c Cell) OverlapsKeys(firstKey, lastKey []byte) bool {
	return len(lastKey) == 0 || c.Keys.Overlaps(firstKey, lastKey)
}

// NewScanOptions returns options that select the whole entries of selector in c.
func (c Cell) NewScanOptions(selector model.Selector) block.ScanOptions {
	return block.ScanOptions{Selector: selector, KeyRange: c.Keys, TimeRange: c.TimeRange}
}
