package logs

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"ringlog/internal/block"
	"ringlog/internal/query/plan"
	"ringlog/internal/query/snapshot"
	"ringlog/internal/query/wire"
	"ringlog/internal/query/worker"
	"ringlog/internal/status"
	"ringlog/internal/transport"
)

const (
	reduceProcedure wire.Procedure[scanParameters, [][]byte]       = transport.ProcedureReduceTies
	windowProcedure wire.Procedure[windowParameters, windowResult] = transport.ProcedureReadTieWindow
	// tiePageDivisor gives the size of a reply within one timestamp, as a part of the largest result. Each reply reads all
	// entries of the timestamp again, so a wait for memory costs less than smaller replies.
	tiePageDivisor = 4
)

// resolveTies returns the first entries of a backward search that has discarded ties.
//
// It looks up the earliest copy of each tie that was kept. Unless a client has sent one of them again much later, they all
// still precede what was discarded. Otherwise only a merge can order the ties. That lowers collected.Limit if they are large.
func (l *logQuery) resolveTies(ctx context.Context, collected *collector) ([]*candidate, error) {
	last := collected.FirstDiscarded.getPosition()
	found := collected.Candidates
	firstTie := slices.IndexFunc(found, func(kept *candidate) bool { return Backward.comparePositions(kept.getPosition(), last) == 0 })
	bounds := last.getCell()
	if err := l.trackTimeRange(ctx, bounds.TimeRange); err != nil {
		return nil, err
	}
	identities := listIdentities(convertCandidates(found[firstTie:]))
	// The earliest copies replace the ties, so that memory never holds both.
	clear(found[firstTie:])
	leadingBytes := sumSizes(found[:firstTie]...)
	l.retainedBytes += leadingBytes
	ties, err := l.findFirstCopies(ctx, bounds, identities)
	if err != nil {
		return nil, err
	}
	slices.Reverse(ties)
	ties = slices.DeleteFunc(ties, func(tie *candidate) bool { return !collected.precedesDiscarded(tie.Key, tie.getEntry()) })
	neededCount := collected.Limit - firstTie
	if len(ties) < neededCount {
		clear(ties)
		maxBytes := max(collected.maxBytes-leadingBytes, 1)
		window, err := l.readTieWindow(ctx, windowParameters{Scan: l.newScanParameters(bounds, neededCount)}, maxBytes)
		if err != nil {
			return nil, err
		}
		if ties = window.Candidates; sumSizes(ties...) >= maxBytes {
			collected.Limit = firstTie + len(ties)
		}
	}
	return append(found[:firstTie], ties[:min(neededCount, len(ties))]...), nil
}

// findFirstCopies returns the earliest copy of each entry of bounds with one of the sorted identities, in forward order.
// timestamps is as in scanParameters.
func (l *logQuery) findFirstCopies(ctx context.Context, bounds wire.Cell, identities []uint64, timestamps ...int64) ([]*candidate, error) {
	// The limit leaves room for other entries with the same hashes.
	collected, err := l.newSearch(scanParameters{
		Query: l.canonical, Cell: bounds, Direction: Forward, Limit: 2 * len(identities), Identities: identities, Timestamps: timestamps,
	}).collectFirst(ctx)
	if err != nil {
		return nil, err
	}
	return collected.Candidates, nil
}

// readTieWindow returns the window that request, which has no Records yet, asks for. One worker merges all sources, so the memory
// does not grow with request.Skip. If maxBytes is positive, the entries are intermediate data, and end with the one that reaches
// that size. Otherwise they are all part of the result.
func (l *logQuery) readTieWindow(ctx context.Context, request windowParameters, maxBytes int64) (window windowResult, err error) {
	scan, bounds := request.Scan, request.Scan.Cell
	if err := l.trackTimeRange(ctx, bounds.TimeRange); err != nil {
		return window, err
	}
	err = l.tracker.RunWithReplans(ctx, func(listed *snapshot.Snapshot) error {
		sources := slices.DeleteFunc(plan.ListSources(listed), func(source plan.Source) bool {
			return !source.GetTimeRange().Overlaps(bounds.TimeRange) ||
				source.Section != nil && !bounds.OverlapsKeys(source.Section.FirstKey, source.Section.LastKey)
		})
		sections := slices.DeleteFunc(slices.Clone(sources), func(source plan.Source) bool { return source.Record != nil })
		parameters := request
		var recordBytes int64
		if err := plan.Scatter(ctx, l.query, plan.Job[scanParameters, [][]byte]{
			Procedure: reduceProcedure, Sources: sources[:len(sources)-len(sections)],
			Prepare: func([]int, int) *scanParameters { return &scan },
			Collect: func(_ []int, _ *scanParameters, records *[][]byte) error {
				parameters.Records = append(parameters.Records, *records...)
				recordBytes += sumLengths(*records)
				if err := checkTieRecordSize(recordBytes, l.query.GetMaxResultBytes()); err != nil {
					return err
				}
				return l.query.ReserveWorkingMemory(l.retainedBytes + recordBytes)
			},
		}); err != nil {
			return err
		}
		window, err = l.readTiePages(ctx, sections, parameters, recordBytes, maxBytes)
		return err
	})
	return window, err
}

// readTiePages reads the window of parameters in replies of a bounded size. They all come from one snapshot, in which no
// entry changes its index.
func (l *logQuery) readTiePages(ctx context.Context, sections []plan.Source, parameters windowParameters, recordBytes, maxBytes int64) (window windowResult, err error) {
	var size int64
	isFull := func() bool { return maxBytes > 0 && size >= maxBytes }
	for isComplete := false; err == nil && !isComplete; {
		page := parameters
		page.Skip += len(window.Candidates)
		page.Scan.Limit -= len(window.Candidates)
		err = plan.Scatter(ctx, l.query, plan.Job[windowParameters, windowResult]{
			Procedure: windowProcedure, Sources: sections, Key: new(uint64(page.Scan.Cell.TimeRange.Min)), InlineRange: &page.Scan.Cell.TimeRange,
			Prepare: func([]int, int) *windowParameters { return &page },
			Collect: func(_ []int, _ *windowParameters, result *windowResult) error {
				if window.MatchCount = result.MatchCount; page.Skip == parameters.Skip {
					window.SkippedDigest = result.SkippedDigest
				}
				l.latestArrival = max(l.latestArrival, result.LatestArrival)
				for index := 0; index < len(result.Candidates) && !isFull(); index++ {
					window.Candidates = append(window.Candidates, result.Candidates[index])
					size += sumSizes(result.Candidates[index])
				}
				if maxBytes == 0 {
					if err := l.query.ReserveResult(l.retainedBytes + size); err != nil {
						return err
					}
				}
				return l.query.ReserveWorkingMemory(l.retainedBytes + size + recordBytes)
			},
		})
		isComplete = isFull() || len(window.Candidates) >= min(parameters.Scan.Limit, window.MatchCount-parameters.Skip)
	}
	return window, err
}

// checkTieRecordSize bounds the compressed records that travel to the worker of a merge. A retry succeeds after their flush.
func checkTieRecordSize(size, maxResultBytes int64) error {
	if size > maxResultBytes/2 {
		return status.Errorf(status.Unavailable,
			"the unflushed entries of one timestamp exceed %d compressed bytes; retry when they are flushed", maxResultBytes/2)
	}
	return nil
}

func sumLengths(records [][]byte) (size int64) {
	for _, record := range records {
		size += int64(len(record))
	}
	return size
}

// reduceRecords returns the task's records, reduced to the entries of the selector in the cell.
func reduceRecords(ctx context.Context, task *worker.Task, parameters *scanParameters) (records [][]byte, err error) {
	s, err := newEntryScan(ctx, task, parameters)
	var size int64
	for index := 0; err == nil && index < len(task.Records); index++ {
		err = task.VisitRecord(ctx, index, func(record []byte) error {
			reduced, err := block.ReduceRecord(nil, record, s.options)
			if err != nil || len(reduced) == 0 {
				return err
			}
			records = append(records, reduced)
			size += int64(len(reduced))
			if err := checkTieRecordSize(size, task.GetMaxResultBytes()); err != nil {
				return err
			}
			return task.ReserveResult(size)
		})
	}
	return records, err
}

// windowParameters asks for the entries of Scan that follow the first Skip, in Records and the task's sections.
// Scan.Cell has one position.
type windowParameters struct {
	Scan    scanParameters `cbor:"1,keyasint"`
	Skip    int            `cbor:"2,keyasint"`
	Records [][]byte       `cbor:"3,keyasint"`
	// LatestArrival, if not nil, excludes the entries whose earliest copies have a greater Arrival.
	LatestArrival *int64 `cbor:"4,keyasint,omitempty"`
}

type windowResult struct {
	// MatchCount counts the matching entries of the cell. Going forward, it may stop at the end of the window.
	MatchCount int          `cbor:"1,keyasint"`
	Candidates []*candidate `cbor:"2,keyasint"`
	// SkippedDigest is the sum of the StoredEntry.HashIdentity of the first Skip entries.
	SkippedDigest uint64 `cbor:"3,keyasint,omitempty"`
	// LatestArrival is the greatest Arrival of the copies of the counted entries.
	LatestArrival int64 `cbor:"4,keyasint,omitempty"`
}

// readWindow merges twice for the direction Backward, because only the count shows where the window begins.
func readWindow(ctx context.Context, task *worker.Task, parameters *windowParameters) (windowResult, error) {
	s, err := newEntryScan(ctx, task, &parameters.Scan)
	if err != nil {
		return windowResult{}, err
	}
	from, to := parameters.Skip, parameters.Skip+parameters.Scan.Limit
	if parameters.Scan.Direction == Forward {
		return s.mergeWindow(ctx, parameters, from, to)
	}
	counted, err := s.mergeWindow(ctx, parameters, 0, 0)
	if err != nil || counted.MatchCount <= from {
		return counted, err
	}
	window, err := s.mergeWindow(ctx, parameters, counted.MatchCount-to, counted.MatchCount-from)
	slices.Reverse(window.Candidates)
	return window, err
}

// mergeWindow returns the matching entries whose index in ascending order is in [from, to). If they are large, it returns only
// the first ones in the direction of the query, and at least one.
func (s *entryScan) mergeWindow(ctx context.Context, parameters *windowParameters, from, to int) (window windowResult, err error) {
	err = s.task.VisitStreamSources(ctx, s.options, parameters.Records, func(sources []block.Source, options block.ScanOptions) (err error) {
		window, err = s.collectWindow(ctx, parameters, sources, options, from, to)
		return err
	})
	return window, err
}

// collectWindow is mergeWindow for the given sources.
func (s *entryScan) collectWindow(
	ctx context.Context, parameters *windowParameters, sources []block.Source, options block.ScanOptions, from, to int,
) (window windowResult, err error) {
	size, maxBytes, recordBytes := int64(0), s.task.GetMaxResultBytes()/tiePageDivisor, sumLengths(parameters.Records)
	isBackward := s.collector.direction == Backward
	var iterator *block.Iterator
	reserveMemory := func() error { return s.task.ReserveOpenBlocks(iterator, recordBytes+size) }
	// One call of Next can open a block of each source.
	options.Checkpoint = func() error { return cmp.Or(reserveMemory(), s.task.Checkpoint(ctx)) }
	iterator = s.task.NewIterator(sources, options)
	defer iterator.Close()
	for err == nil && (isBackward || window.MatchCount < to) && iterator.Next() {
		run := iterator.Run()
		s.processor.SetStream(run.Key)
		err = reserveMemory()
		for index := 0; err == nil && index < len(run.Entries); index++ {
			entry := &run.Entries[index]
			isMatch := (parameters.LatestArrival == nil || entry.Arrival <= *parameters.LatestArrival) && s.processor.Matches(entry)
			if err = cmp.Or(s.processor.Err(), s.task.Checkpoint(ctx)); err != nil || !isMatch || !s.isListed(run.Key, entry) {
				continue
			}
			window.LatestArrival = max(window.LatestArrival, entry.GetLastArrival())
			if isBackward && window.MatchCount >= to || !isBackward && window.MatchCount < from {
				window.SkippedDigest += StoredEntry{run.Key, entry}.HashIdentity()
			}
			if from <= window.MatchCount && window.MatchCount < to && (size <= maxBytes || isBackward) {
				added := newCandidate(bytes.Clone(run.Key), entry)
				window.Candidates = append(window.Candidates, added)
				size += sumSizes(added)
				for isBackward && size-sumSizes(window.Candidates[0]) > maxBytes {
					size -= sumSizes(window.Candidates[0])
					window.Candidates[0], window.Candidates = nil, window.Candidates[1:]
				}
				err = reserveMemory()
			}
			window.MatchCount++
		}
	}
	s.task.AddScanStats(iterator.Stats())
	return window, cmp.Or(err, iterator.Err())
}
