package logs

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sort"

	"ringlog/internal/block"
	"ringlog/internal/logql"
	"ringlog/internal/model"
	"ringlog/internal/query/wire"
	"ringlog/internal/query/worker"
	"ringlog/internal/transport"
)

const (
	// A scan reads its input in chunks, so that it fetches little past its last entry and still makes few round trips. The
	// first has chunkBytesPerEntry uncompressed bytes for each entry of the limit, and each is chunkGrowth times the previous.
	chunkBytesPerEntry = 32 << 10
	chunkGrowth        = 8
)

const collectProcedure wire.Procedure[scanParameters, collection] = transport.ProcedureCollectLogs

// scanParameters asks for the first Limit entries of Cell that pass the log query Query.
type scanParameters struct {
	Query     logql.Canonical `cbor:"1,keyasint"`
	Cell      wire.Cell       `cbor:"2,keyasint"`
	Direction Direction       `cbor:"3,keyasint"`
	Limit     int             `cbor:"4,keyasint"`
	// Cutoff is that of the coordinator's collector.
	Cutoff *position `cbor:"5,keyasint,omitempty"`
	// Identities, unless it is empty, is sorted and selects only the entries whose StoredEntry.HashIdentity it has.
	Identities []uint64 `cbor:"6,keyasint,omitempty"`
	// Arrivals is that of the Request.
	Arrivals *model.TimeRange `cbor:"7,keyasint,omitempty"`
	// After, if not nil, selects only the copies that follow it.
	After *candidate `cbor:"8,keyasint,omitempty"`
	// Timestamps, unless it is empty, is sorted and holds those of Identities, which spares reading other lines.
	Timestamps []int64 `cbor:"9,keyasint,omitempty"`
	// Excluded is sorted, and omits the entries whose StoredEntry.HashIdentity it has.
	Excluded []uint64 `cbor:"10,keyasint,omitempty"`
}

// entryScan scans the sources of one task into a collector, which removes the duplicates.
type entryScan struct {
	task    *worker.Task
	options block.ScanOptions
	// isSparse is true if the processor probably rejects whole blocks without their lines.
	isSparse        bool
	keepsAllEntries bool
	processor       *logql.Processor
	collector       collector
	identities      []uint64
	timestamps      []int64
	excluded        []uint64
	arrivals        *model.TimeRange
	after           *candidate
	// visitRows is collectRows, unless the scan needs only timestamps.
	visitRows func(context.Context, *block.Rows) error

	// ranks is a scratch buffer.
	ranks []int64
}

// scanUnit is a block or, if ref.Info is nil, a record.
type scanUnit struct {
	start       position
	rawBytes    int64
	ref         block.Ref
	recordIndex int
}

func newEntryScan(ctx context.Context, task *worker.Task, parameters *scanParameters) (*entryScan, error) {
	query, err := logql.ParseCanonical(parameters.Query)
	if err != nil {
		return nil, err
	}
	s := &entryScan{
		task: task, options: query.Log.NewScanOptions(parameters.Cell.Keys, parameters.Cell.TimeRange), processor: query.Log.NewProcessor(),
		identities: parameters.Identities, arrivals: parameters.Arrivals, after: parameters.After, collector: newCollector(parameters),
		timestamps: parameters.Timestamps, excluded: parameters.Excluded,
	}
	s.visitRows = s.collectRows
	s.keepsAllEntries = query.Log.KeepsAllEntries() && s.listsAllEntries()
	s.isSparse = s.options.SkipLines
	s.options.SkipLines, s.options.SkipMetadata, s.options.SkipIdentity = false, false, false
	s.processor.SetCheckpoint(func() error {
		if err := task.ReserveLabels(s.processor.GetLabelBytes()); err != nil {
			return err
		}
		return task.Checkpoint(ctx)
	})
	return s, nil
}

// collectEntries returns the first entries. It lowers their limit if they are large.
func collectEntries(ctx context.Context, task *worker.Task, parameters *scanParameters) (collection, error) {
	s, err := newEntryScan(ctx, task, parameters)
	if err != nil {
		return collection{}, err
	}
	s.collector.maxBytes = task.GetGuaranteedResultBytes()
	if parameters.After != nil {
		s.collector.maxBytes = task.GetMaxResultBytes() / tiePageDivisor
	}
	err = s.scanInOrder(ctx)
	return s.collector.collection, err
}

// scanInOrder scans records and blocks in the order of their starts, until the others are past the cutoff.
func (s *entryScan) scanInOrder(ctx context.Context) error {
	units, err := s.listUnits(ctx)
	slices.SortFunc(units, func(a, b scanUnit) int { return s.collector.direction.comparePositions(a.start, b.start) })
	for chunkBytes := int64(s.collector.Limit) * chunkBytesPerEntry; err == nil && len(units) > 0 && s.collector.admits(units[0].start); chunkBytes *= chunkGrowth {
		count := countUnits(units, chunkBytes)
		err = s.scanToHorizon(ctx, units[:count])
		units = units[count:]
	}
	return err
}

// listUnits returns the task's records, and then the selected blocks of its sections, in the order of the request.
func (s *entryScan) listUnits(ctx context.Context) ([]scanUnit, error) {
	s.options.TimeRange = s.collector.narrow(s.options.TimeRange)
	sections, err := s.task.SelectBlocksToScan(ctx, s.options)
	direction := s.collector.direction
	var units []scanUnit
	for index := range s.task.Records {
		record := &s.task.Records[index]
		if timeRange := record.TimeRange.Intersect(s.options.TimeRange); !timeRange.IsEmpty() {
			units = append(units, scanUnit{start: direction.getBestPosition(timeRange, nil, nil), rawBytes: record.RawBytes, recordIndex: index})
		}
	}
	for _, ref := range slices.Concat(sections...) {
		start := direction.getBestPosition(ref.Info.TimeRange.Intersect(s.options.TimeRange), ref.Info.FirstKey, ref.Info.LastKey)
		units = append(units, scanUnit{start: start, rawBytes: ref.Info.RawBytes, ref: ref})
	}
	return units, err
}

// countUnits returns the number of leading units that reach rawBytes, which is positive.
func countUnits(units []scanUnit, rawBytes int64) (count int) {
	for ; count < len(units) && rawBytes > 0; count++ {
		rawBytes -= units[count].rawBytes
	}
	return count
}

// areMostBlocksEmpty reports whether the heads of the blocks among units should be fetched without the rest. Where many small
// streams share blocks, a block spans far more time than a short timeRange, and probably has no entry in it.
func areMostBlocksEmpty(units []scanUnit, timeRange model.TimeRange) bool {
	const minBlocksPerMatch = 4
	getDuration := func(r model.TimeRange) float64 { return max(float64(r.Max)-float64(r.Min), 0) + 1 }
	var blockCount, expectedMatches float64
	for _, unit := range units {
		if info := unit.ref.Info; info != nil {
			blockCount++
			expectedMatches += min(float64(info.EntryCount)*getDuration(info.TimeRange.Intersect(timeRange))/getDuration(info.TimeRange), 1)
		}
	}
	return blockCount >= minBlocksPerMatch*max(expectedMatches, 1)
}

var errPastCutoff = errors.New("the remaining blocks are past the cutoff")

// scanUnits adds the entries of units to the collector, and compacts it. If it has a cutoff, units must be in result order.
func (s *entryScan) scanUnits(ctx context.Context, units []scanUnit) error {
	s.options.TimeRange = s.collector.narrow(s.options.TimeRange)
	options := s.options
	options.Checkpoint = func() error { return s.task.Checkpoint(ctx) }
	if s.isSparse || areMostBlocksEmpty(units, options.TimeRange) {
		options.SkipLines, options.SkipMetadata, options.SkipIdentity = true, true, true
	}
	scanner := s.task.NewScanner(options)
	defer func() {
		s.task.AddScanStats(scanner.Stats())
		scanner.Close()
		s.collector.compact()
	}()
	var refs []block.Ref
	var starts []position
	visit := func(rows *block.Rows) error {
		err := s.visitRows(ctx, rows)
		scanner.NarrowTimeRange(s.collector.narrow(options.TimeRange))
		return err
	}
	for _, unit := range units {
		if !s.collector.admits(unit.start) {
			break
		}
		if unit.ref.Info != nil {
			refs = append(refs, unit.ref)
			starts = append(starts, unit.start)
		} else if _, err := s.task.ScanRecord(ctx, scanner, unit.recordIndex, visit); err != nil {
			return err
		}
	}
	err := scanner.ScanBlocks(refs, s.task.NewFetchFunc(ctx), func(rows *block.Rows) error {
		if err := visit(rows); err != nil || rows.Block+1 == len(refs) || s.collector.admits(starts[rows.Block+1]) {
			return err
		}
		return errPastCutoff
	})
	if errors.Is(err, errPastCutoff) {
		return nil
	}
	return err
}

func (s *entryScan) collectRows(ctx context.Context, rows *block.Rows) error {
	keepTimeRange(rows, s.collector.narrow(s.options.TimeRange))
	if len(s.timestamps) > 0 {
		keepTimestamps(rows, s.timestamps)
	}
	if err := s.processor.FilterRows(rows); err != nil || len(rows.Spans) == 0 {
		return err
	}
	s.keepFirstRows(rows)
	if err := rows.Load(block.PartLines | block.PartMetadata | block.PartIdentity); err != nil {
		return err
	}
	for _, span := range rows.Spans {
		if err := s.collectSpan(ctx, rows, span); err != nil {
			return err
		}
	}
	if grantedBytes := s.task.TryReserveResult(s.collector.size); grantedBytes < s.collector.size && s.collector.maxBytes > 0 && s.after == nil {
		// Another phase takes less time than a wait for memory.
		s.collector.maxBytes = grantedBytes * 3 / 4
		s.collector.compact()
	}
	return s.task.ReserveWorkingMemory(s.collector.size)
}

// keepFirstRows deselects the rows that their timestamps exclude from the result, so that their lines are not rebuilt.
func (s *entryScan) keepFirstRows(rows *block.Rows) {
	// The rows of one block are distinct entries.
	if s.listsAllEntries() {
		first := firstTimestamps{s.collector.direction, s.collector.Limit, s.ranks[:0]}
		first.addRows(rows)
		keepTimeRange(rows, first.truncate(model.AllTime))
		s.ranks = first.ranks
	}
}

func keepTimeRange(rows *block.Rows, timeRange model.TimeRange) {
	kept := rows.Spans[:0]
	for _, span := range rows.Spans {
		timestamps := rows.Timestamps[span.From:span.To]
		span.To = span.From + uint32(sort.Search(len(timestamps), func(index int) bool { return timestamps[index] > timeRange.Max }))
		span.From += uint32(sort.Search(len(timestamps), func(index int) bool { return timestamps[index] >= timeRange.Min }))
		if span.From < span.To {
			kept = append(kept, span)
		}
	}
	rows.Spans = kept
}

// collectSpan visits the rows of span in result order.
func (s *entryScan) collectSpan(ctx context.Context, rows *block.Rows, span block.Span) error {
	key := rows.GetKey(span.Stream)
	var ownedKey model.StreamKey
	var entry model.Entry
	for offset := range span.To - span.From {
		row := span.From + offset
		if s.collector.direction == Backward {
			row = span.To - 1 - offset
		}
		entry = rows.GetEntry(row)
		if !s.collector.admits(position{Timestamp: entry.Timestamp, Key: key}) || !s.collector.precedesDiscarded(key, &entry) {
			break
		}
		if s.isListed(key, &entry) {
			if ownedKey == nil {
				ownedKey = bytes.Clone(key)
			}
			s.collector.add(newCandidate(ownedKey, &entry))
		}
		if err := s.task.Checkpoint(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (s *entryScan) listsAllEntries() bool {
	return len(s.identities)+len(s.excluded) == 0 && s.arrivals == nil && s.after == nil
}

func (s *entryScan) isListed(key model.StreamKey, entry *model.Entry) bool {
	if s.arrivals != nil && !s.arrivals.Contains(entry.Arrival) && !s.arrivals.Contains(entry.GetLastArrival()) {
		return false
	}
	if s.after != nil && s.collector.direction.compareCopies(StoredEntry{key, entry}, s.after.getStored()) <= 0 {
		return false
	}
	if len(s.identities)+len(s.excluded) == 0 {
		return true
	}
	identity := StoredEntry{key, entry}.HashIdentity()
	_, isListed := slices.BinarySearch(s.identities, identity)
	_, isExcluded := slices.BinarySearch(s.excluded, identity)
	return (isListed || len(s.identities) == 0) && !isExcluded
}
