package querier

import (
	"bytes"
	"context"
	"slices"

	"ringlog/internal/model"
	"ringlog/internal/query/snapshot"
)

// findTies returns up to limit of the entries at timestamp that follow the first skip, and the number of all entries at
// timestamp. It counts the entries of disjoint cells and then reads the window, so its memory does not grow with skip.
func (l *logQuery) findTies(
	ctx context.Context, bounds cell, timestamp int64, skip, limit int,
) (ties []*candidate, tieCount int, err error) {
	bounds.TimeRange = model.TimeRange{Min: timestamp, Max: timestamp}
	err = l.sources.RunWithReplans(ctx, func(taken *snapshot.Snapshot) (err error) {
		ties, tieCount, err = l.readTies(ctx, taken, bounds, skip, limit)
		return err
	})
	return ties, tieCount, err
}

func (l *logQuery) readTies(
	ctx context.Context, taken *snapshot.Snapshot, bounds cell, skip, limit int,
) (ties []*candidate, tieCount int, err error) {
	cells, err := l.planCells(ctx, taken, bounds, true)
	if err != nil {
		return nil, 0, err
	}
	readWindow := func(ctx context.Context, index, from, to int) (windowResult, error) {
		return readWindowProcedure.call(ctx, l, l.getCandidates(l.chooseWorker(cells, index)),
			&windowParameters{cells[index], from, to})
	}
	counts := make([]int, len(cells))
	group, groupContext := l.newTaskGroup(ctx)
	for index := range cells {
		group.Go(func() error {
			result, err := readWindow(groupContext, index, 0, 0)
			counts[index] = result.MatchCount
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, 0, err
	}
	for _, count := range counts {
		tieCount += count
	}

	from, to := skip, skip+limit
	if l.direction == Backward {
		from, to = tieCount-to, tieCount-from
	}
	for index, count := range counts {
		if max(from, 0) < min(to, count) {
			result, err := readWindow(ctx, index, from, to)
			if err == nil {
				err = l.retain(result.Candidates...)
			}
			if err != nil {
				return nil, 0, err
			}
			ties = append(ties, result.Candidates...)
		}
		from, to = from-count, to-count
	}
	if l.direction == Backward {
		slices.Reverse(ties)
	}
	return ties, tieCount, nil
}

// windowParameters asks for those matching entries of a cell whose index in ascending order is in [From, To).
type windowParameters struct {
	Cell *cellParameters `cbor:"1,keyasint"`
	From int             `cbor:"2,keyasint"`
	To   int             `cbor:"3,keyasint"`
}

type windowResult struct {
	// MatchCount counts all matching entries of the cell.
	MatchCount int          `cbor:"1,keyasint"`
	Candidates []*candidate `cbor:"2,keyasint"`
}

func (t *task) readWindow(ctx context.Context, parameters *windowParameters) (result windowResult, err error) {
	pipeline, _, err := parameters.Cell.Pipeline.parse()
	if err != nil {
		return result, err
	}
	processor := pipeline.NewProcessor()
	var size int64
	err = t.scanCell(ctx, parameters.Cell, newScanOptions(pipeline, parameters.Cell.Cell), func(run model.Run) error {
		processor.SetStream(run.Key)
		for index := range run.Entries {
			if !processor.Matches(&run.Entries[index]) {
				continue
			}
			if parameters.From <= result.MatchCount && result.MatchCount < parameters.To {
				added := newCandidate(bytes.Clone(run.Key), &run.Entries[index])
				result.Candidates, size = append(result.Candidates, added), size+added.getSize()
			}
			result.MatchCount++
		}
		if size > t.getMaxResultBytes() {
			return t.newResultTooLargeError()
		}
		return nil
	})
	return result, err
}
