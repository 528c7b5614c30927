package querier

import (
	"bytes"

	"ringlog/internal/block"
	"ringlog/internal/model"
)

// cell is a range of stream keys and a range of time. All copies of an entry lie in the same cells.
type cell struct {
	Keys      block.KeyRange  `cbor:"1,keyasint"`
	TimeRange model.TimeRange `cbor:"2,keyasint"`
}

// newScope returns a cell that contains every entry that selector matches in timeRange.
func newScope(selector model.Selector, timeRange model.TimeRange) cell {
	for _, matcher := range selector {
		service := []byte(matcher.Value)
		last := len(service) - 1
		if matcher.Type == model.MatchEqual && matcher.Name == model.ServiceNameLabel && last >= 0 &&
			service[last] != model.KeySeparator {
			return cell{
				Keys: block.KeyRange{
					From: append(bytes.Clone(service), model.KeySeparator), To: append(service[:last], service[last]+1),
				},
				TimeRange: timeRange,
			}
		}
	}
	return cell{TimeRange: timeRange}
}

// overlapsKeys reports whether c may contain a key from firstKey to lastKey. Empty keys are unknown bounds.
func (c cell) overlapsKeys(firstKey, lastKey []byte) bool {
	return len(lastKey) == 0 || c.Keys.Overlaps(firstKey, lastKey)
}

func (c cell) overlapsBlock(info *block.Info) bool {
	return c.TimeRange.Overlaps(info.TimeRange) && c.Keys.Overlaps(info.FirstKey, info.LastKey)
}

// halveTime divides c, which has more than one timestamp, at the middle of its time range.
func (c cell) halveTime() (earlier, later cell) {
	return c.cutTime(c.TimeRange.Min + int64(uint64(c.TimeRange.Max-c.TimeRange.Min)/2))
}

func (c cell) cutTime(lastEarlier int64) (earlier, later cell) {
	earlier, later = c, c
	earlier.TimeRange.Max, later.TimeRange.Min = lastEarlier, lastEarlier+1
	return earlier, later
}
