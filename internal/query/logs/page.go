package logs

import (
	"bytes"
	"context"
	"slices"

	"ringlog/internal/block"
	"ringlog/internal/model"
	"ringlog/internal/query/wire"
	"ringlog/internal/status"
)

var errCursorConflict = status.Errorf(status.Conflict, "a failed or concurrent push has changed the entries before the cursor; "+
	"discard those with the last returned timestamp, and repeat the request with rewind=true")

// findEntries visits the entries of request, and leaves their end in l.cursor.
func (l *logQuery) findEntries(ctx context.Context, request *Request, visitPage pageVisitor) error {
	cells, limit, cursor := []wire.Cell{l.scope}, request.Limit, request.Cursor
	visit := func(page []*candidate) error {
		l.cursor.addEntries(page)
		return visitPage(page)
	}
	switch {
	case cursor == nil:
	case request.Rewind:
		cells[0].TimeRange = l.direction.startAt(l.scope.TimeRange, cursor.Timestamp)
	case request.Interval > 0 || !l.scope.TimeRange.Contains(cursor.Timestamp):
		// The interval omits the other entries of the timestamp, or they have expired.
		rest := l.advance(wire.Cell{TimeRange: model.AllTime}, cursor.Timestamp, max(int64(request.Interval), 1))
		cells[0].TimeRange = l.scope.TimeRange.Intersect(rest.TimeRange)
	default:
		last, ties, err := l.resumeTies(ctx, cursor, limit)
		if err != nil {
			return err
		}
		l.cursor = cursorBuilder{last: last, isResumed: true, ties: cursor.Ties}
		cells, limit = l.listCellsFrom(last, false), limit-len(ties)
		if err := visit(ties); err != nil {
			return err
		}
	}
	if request.Interval > 0 {
		return l.findSpaced(ctx, cells[0], limit, request.Interval, visit)
	}
	return l.findInCells(ctx, cells, limit, visit)
}

// resumeTies returns the position of cursor, and up to limit of its entries that no earlier page has returned.
func (l *logQuery) resumeTies(ctx context.Context, cursor *Cursor, limit int) (position, []*candidate, error) {
	last := position{Timestamp: cursor.Timestamp, Key: cursor.keyPrefix}
	if err := l.trackTimeRange(ctx, last.getCell().TimeRange); err != nil {
		return last, nil, err
	}
	if len(last.Key) == maxCursorKeyBytes {
		keys := block.KeyRange{From: last.Key, To: getPrefixEnd(last.Key)}
		found, err := l.findFirstCopies(ctx, newTimestampCell(last.Timestamp, keys), []uint64{cursor.Identity})
		if err != nil {
			return last, nil, err
		}
		if len(found) == 0 {
			return last, nil, errCursorConflict
		}
		last.Key = bytes.Clone(found[0].Key)
	}
	parameters := windowParameters{Scan: l.newScanParameters(last.getCell(), limit), Skip: int(cursor.Ties.Count)}
	if l.direction == Backward {
		parameters.LatestArrival = &cursor.Ties.LatestArrival
	}
	window, err := l.readTieWindow(ctx, parameters, 0)
	if err == nil && (window.MatchCount < parameters.Skip || window.SkippedDigest != cursor.Ties.Digest) {
		err = errCursorConflict
	}
	return last, window.Candidates, err
}

// getPrefixEnd returns the least key that follows all keys with prefix, or nil if there is none.
func getPrefixEnd(prefix []byte) []byte {
	for index, value := range slices.Backward(prefix) {
		if value < 0xff {
			return append(prefix[:index:index], value+1)
		}
	}
	return nil
}

// listCellsFrom returns the part of l.scope that follows start, in result order: the other streams of its timestamp, and then the
// other timestamps.
func (l *logQuery) listCellsFrom(start position, includesStart bool) []wire.Cell {
	keys, stream := l.scope.Keys, start.getCell().Keys
	switch {
	case l.direction == Forward && includesStart:
		keys.From = stream.From
	case l.direction == Forward:
		keys.From = stream.To
	case includesStart:
		keys.To = stream.To
	default:
		keys.To = stream.From
	}
	return []wire.Cell{newTimestampCell(start.Timestamp, keys), l.advance(l.scope, start.Timestamp, 1)}
}

// findInCells visits the first limit entries of cells, which are in result order and reach to the end of l.scope.
func (l *logQuery) findInCells(ctx context.Context, cells []wire.Cell, limit int, visit pageVisitor) error {
	for limit > 0 && len(cells) > 0 {
		page, isTruncated, err := l.findFirst(ctx, cells[0], limit)
		if cells = cells[1:]; err == nil && isTruncated {
			page, cells, err = l.endAtPosition(ctx, page, limit)
		}
		if err == nil {
			limit -= len(page)
			err = visit(page)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// endAtPosition makes a truncated page end between two positions, where a search can continue, or after limit entries. It also
// returns the cells that follow.
func (l *logQuery) endAtPosition(ctx context.Context, page []*candidate, limit int) ([]*candidate, []wire.Cell, error) {
	firstTie := findLastPosition(page)
	last := position{Timestamp: page[firstTie].Entry.Timestamp, Key: bytes.Clone(page[firstTie].Key)}
	if firstTie > 0 {
		return slices.Delete(page, firstTie, len(page)), l.listCellsFrom(last, true), nil
	}
	// The merge would fail in the same way, at a higher cost.
	if err := l.query.ReserveResult(l.retainedBytes + sumSizes(page...)); err != nil {
		return nil, nil, err
	}
	clear(page)
	window, err := l.readTieWindow(ctx, windowParameters{Scan: l.newScanParameters(last.getCell(), limit)}, 0)
	return window.Candidates, l.listCellsFrom(last, false), err
}

// findLastPosition returns the index of the first of the entries that have the position of the last one.
func findLastPosition(entries []*candidate) int {
	index := len(entries) - 1
	for index > 0 && Forward.comparePositions(entries[index-1].getPosition(), entries[index].getPosition()) == 0 {
		index--
	}
	return index
}
