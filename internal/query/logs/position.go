package logs

import (
	"bytes"
	"cmp"
	"slices"

	"ringlog/internal/block"
	"ringlog/internal/model"
	"ringlog/internal/query/wire"
)

// Direction is the order of a log query's result.
type Direction uint8

// Forward is ascending by timestamp, then stream key, then model.CompareEntries. Backward is its exact reverse.
const (
	Backward Direction = iota
	Forward
)

// keyAfterAllStreams is no valid key, because its third field, a label name, is empty.
var keyAfterAllStreams = bytes.Repeat([]byte{model.KeySeparator}, 3)

// position is the part of the result order that all copies of an entry share.
type position struct {
	_         struct{} `cbor:",toarray"`
	Timestamp int64
	Key       model.StreamKey
}

// getCell returns the cell that holds exactly the entries at p.
func (p position) getCell() wire.Cell {
	return newTimestampCell(p.Timestamp, block.KeyRange{From: p.Key, To: append(slices.Clip(p.Key), 0)})
}

func newTimestampCell(timestamp int64, keys block.KeyRange) wire.Cell {
	return wire.Cell{Keys: keys, TimeRange: model.TimeRange{Min: timestamp, Max: timestamp}}
}

func (d Direction) comparePositions(a, b position) int {
	if a.Timestamp != b.Timestamp {
		return d.orient(cmp.Compare(a.Timestamp, b.Timestamp))
	}
	return d.orient(bytes.Compare(a.Key, b.Key))
}

// compareCopies refines comparePositions to the order of stored copies.
func (d Direction) compareCopies(a, b StoredEntry) int {
	if order := d.comparePositions(position{Timestamp: a.Timestamp, Key: a.Key}, position{Timestamp: b.Timestamp, Key: b.Key}); order != 0 {
		return order
	}
	return d.orient(model.CompareEntries(a.Entry, b.Entry))
}

// orient turns the result of an ascending comparison into one in direction d.
func (d Direction) orient(order int) int {
	if d == Backward {
		return -order
	}
	return order
}

// getFirstTimestamp returns the end of timeRange at which d starts.
func (d Direction) getFirstTimestamp(timeRange model.TimeRange) int64 {
	if d == Backward {
		return timeRange.Max
	}
	return timeRange.Min
}

// truncate returns the part of timeRange that does not follow lastTimestamp in direction d.
func (d Direction) truncate(timeRange model.TimeRange, lastTimestamp int64) model.TimeRange {
	if d == Backward {
		timeRange.Min = max(timeRange.Min, lastTimestamp)
	} else {
		timeRange.Max = min(timeRange.Max, lastTimestamp)
	}
	return timeRange
}

// getBestPosition returns a position that no entry within the given bounds precedes in direction d. Empty keys are unknown
// bounds.
func (d Direction) getBestPosition(timeRange model.TimeRange, firstKey, lastKey []byte) position {
	if len(lastKey) == 0 {
		lastKey = keyAfterAllStreams
	}
	if d == Backward {
		return position{Timestamp: timeRange.Max, Key: lastKey}
	}
	return position{Timestamp: timeRange.Min, Key: firstKey}
}

func (d Direction) reverse() Direction { return Forward + Backward - d }

// startAt returns the part of timeRange that does not precede firstTimestamp in direction d.
func (d Direction) startAt(timeRange model.TimeRange, firstTimestamp int64) model.TimeRange {
	return d.reverse().truncate(timeRange, firstTimestamp)
}
