package logs

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"math"
	"slices"

	"ringlog/internal/block"
	"ringlog/internal/model"
	"ringlog/internal/query/plan"
	"ringlog/internal/query/wire"
	"ringlog/internal/query/worker"
	"ringlog/internal/quorum"
	"ringlog/internal/transport"
)

const (
	readProcedure wire.Procedure[readParameters, readResult] = transport.ProcedureReadLogs
	// PageBytes is about the size of the records that a caller of ReadSources should pass at once.
	PageBytes = 2 << 20
	// pushSummaryBytes approximates the memory of one element of readResult.Pushes.
	pushSummaryBytes = 64
)

// ArrivalFilter selects entries by model.Entry.GetLastArrival.
type ArrivalFilter struct {
	// First is the least arrival.
	First int64 `cbor:"1,keyasint"`
	// An entry with an arrival before Start is selected only if its timestamp is after HistoryEnd.
	Start      int64 `cbor:"2,keyasint"`
	HistoryEnd int64 `cbor:"3,keyasint"`
	// Only, unless it is empty, is sorted and has all the selected arrivals.
	Only []int64 `cbor:"4,keyasint,omitempty"`
	// Excluded holds arrivals that are not selected.
	Excluded model.TimeRange `cbor:"5,keyasint"`
}

func (f *ArrivalFilter) selects(arrival, timestamp int64) bool {
	_, isListed := slices.BinarySearch(f.Only, arrival)
	return arrival >= f.First && (arrival >= f.Start || timestamp > f.HistoryEnd) && (isListed || len(f.Only) == 0) &&
		!f.Excluded.Contains(arrival)
}

// PushSummary describes the entries of one source that have one last arrival.
type PushSummary struct {
	_       struct{} `cbor:",toarray"`
	Arrival int64
	// Digest is the sum of their HashIdentity.
	Digest uint64
	// Bytes is about their size in a result.
	Bytes int64
}

// readMode selects the field of readResult that a task fills.
type readMode uint8

const (
	readEntries readMode = iota
	readPushes
	readArrivalRanges
)

// readParameters asks about the entries of Scan that Filter selects, from the position From on and before End.
type readParameters struct {
	Scan   scanParameters  `cbor:"1,keyasint"`
	Mode   readMode        `cbor:"2,keyasint"`
	Filter ArrivalFilter   `cbor:"3,keyasint"`
	From   arrivalPosition `cbor:"4,keyasint"`
	End    arrivalPosition `cbor:"5,keyasint"`
	// MaxBytes, if positive, is the size from which the task lowers End.
	MaxBytes int64 `cbor:"6,keyasint"`
	// AddsEarlierLevels adds the entries with SourcedEntry.IsRejected. It is not gated: a worker that ignores it only omits those.
	AddsEarlierLevels bool `cbor:"7,keyasint,omitempty" since:"2"`
}

// readResult refers to a source by its index among the task's sections, followed by Records.
type readResult struct {
	Records []resultRecord `cbor:"1,keyasint"`
	// Candidates has all the entries before End. SourceIndexes has an element for each.
	Candidates    candidateList   `cbor:"2,keyasint"`
	SourceIndexes []int           `cbor:"3,keyasint"`
	End           arrivalPosition `cbor:"4,keyasint"`
	Pushes        []PushSummary   `cbor:"5,keyasint"`
	// ArrivalRanges has an element for each source. It may include entries that the pipeline rejects.
	ArrivalRanges []model.TimeRange `cbor:"6,keyasint"`
	// RejectedIndexes is sorted, and lists the Candidates with SourcedEntry.IsRejected.
	RejectedIndexes []int `cbor:"7,keyasint,omitempty" since:"2"`
}

type resultRecord struct {
	_         struct{} `cbor:",toarray"`
	Partition model.PartitionID
	ID        model.ID
}

// resolveSources returns the element of sources for each source index of r, or nil for a record that the node lacked.
// indexes is the argument of plan.Job.Collect.
func (r *readResult) resolveSources(sources []plan.Source, indexes []int) (resolved []*plan.Source) {
	records := map[quorum.RecordKey]*plan.Source{}
	for _, index := range indexes {
		if source := &sources[index]; source.Record != nil {
			records[source.Record.GetKey()] = source
		} else {
			resolved = append(resolved, source)
		}
	}
	for _, record := range r.Records {
		resolved = append(resolved, records[quorum.RecordKey{Partition: record.Partition, ID: record.ID}])
	}
	return resolved
}

func (s *Service) newReadParameters(request *Request, mode readMode, filter ArrivalFilter) readParameters {
	return readParameters{
		Scan: scanParameters{Query: s.getCanonical(request), Cell: s.getTailScope(request), Direction: Forward, Limit: math.MaxInt32},
		Mode: mode, Filter: filter, From: getPushStart(filter.First), End: getPushStart(math.MaxInt64),
		AddsEarlierLevels: mode != readArrivalRanges && request.Query.Log.FiltersByLevel(),
	}
}

// runRead runs execute as a query. A source that is gone is not a failure that the query metrics should count.
func (s *Service) runRead(ctx context.Context, request *Request, execute func(context.Context, *plan.Query) error) (readError error) {
	_, err := s.coordinator.Run(ctx, request.describe(tailKind), func(ctx context.Context, query *plan.Query) error {
		if readError = execute(ctx, query); plan.IsStale(readError) {
			return nil
		}
		return readError
	})
	if err != nil {
		return err
	}
	return readError
}

// ReadSources returns every entry of request's query and time range in sources that filter selects, in the order of an
// ArrivalPage. If a source is gone, the error is a *snapshot.StaleError.
func (s *Service) ReadSources(ctx context.Context, request Request, filter ArrivalFilter, sources []plan.Source) (page ArrivalPage, _ error) {
	err := s.runRead(ctx, &request, func(ctx context.Context, query *plan.Query) (err error) {
		page, err = collectPage(ctx, query, s.newReadParameters(&request, readEntries, filter), sources)
		return err
	})
	return page, err
}

// SummarizePushes is ReadSources for one source, with a summary in place of the entries of each last arrival.
func (s *Service) SummarizePushes(ctx context.Context, request Request, filter ArrivalFilter, source plan.Source) (pushes []PushSummary, _ error) {
	parameters := s.newReadParameters(&request, readPushes, filter)
	err := s.runRead(ctx, &request, func(ctx context.Context, query *plan.Query) error {
		return plan.Scatter(ctx, query, plan.Job[readParameters, readResult]{
			Procedure: readProcedure, Sources: []plan.Source{source},
			Prepare: func([]int, int) *readParameters { return &parameters },
			Collect: func(_ []int, _ *readParameters, result *readResult) error {
				pushes = result.Pushes
				return nil
			},
		})
	})
	return pushes, err
}

func collectPage(ctx context.Context, query *plan.Query, parameters readParameters, sources []plan.Source) (ArrivalPage, error) {
	page := ArrivalPage{from: parameters.From, end: parameters.End, maxBytes: parameters.MaxBytes}
	err := plan.Scatter(ctx, query, plan.Job[readParameters, readResult]{
		Procedure: readProcedure, Sources: sources,
		Prepare: func([]int, int) *readParameters {
			narrowed := parameters
			narrowed.End = page.end
			return &narrowed
		},
		Collect: func(indexes []int, _ *readParameters, result *readResult) error {
			resolved := result.resolveSources(sources, indexes)
			page.end = slices.MinFunc([]arrivalPosition{page.end, result.End}, compareArrivalPositions)
			for index, found := range result.Candidates {
				added := newSourcedEntry(StoredEntry{found.Key, found.getEntry()})
				added.Source = resolved[result.SourceIndexes[index]]
				_, added.IsRejected = slices.BinarySearch(result.RejectedIndexes, index)
				page.addEntry(added)
			}
			return query.ReserveResult(page.size)
		},
	})
	page.compact()
	return page, err
}

// sourceRead is the worker's state of a readProcedure.
type sourceRead struct {
	*entryScan
	parameters *readParameters
	page       ArrivalPage
	pushes     map[int64]PushSummary
	// arrivalRanges has an element for each source. sourceIndex is that of the one that is being scanned.
	arrivalRanges []model.TimeRange
	sourceIndex   int
}

func readSources(ctx context.Context, task *worker.Task, parameters *readParameters) (result readResult, _ error) {
	s, err := newEntryScan(ctx, task, &parameters.Scan)
	if err != nil {
		return result, err
	}
	r := &sourceRead{entryScan: s, parameters: parameters, pushes: map[int64]PushSummary{}, page: ArrivalPage{
		from: parameters.From, end: parameters.End, maxBytes: min(parameters.MaxBytes, max(task.GetGuaranteedResultBytes()/2, 1)),
	}}
	s.isSparse = s.isSparse || parameters.Mode == readArrivalRanges
	if options := s.options; parameters.AddsEarlierLevels {
		// The other options may skip a block by its levels.
		s.options = block.ScanOptions{Selector: options.Selector, KeyRange: options.KeyRange, TimeRange: options.TimeRange, LineFilter: options.LineFilter}
	}
	sections, err := task.SelectBlocksToScan(ctx, s.options)
	if err != nil {
		return result, err
	}
	if err := r.scanSources(ctx, sections); err != nil {
		return result, err
	}
	for _, record := range task.Records {
		result.Records = append(result.Records, resultRecord{Partition: record.Partition, ID: record.ID})
	}
	r.page.compact()
	for index, entry := range r.page.Entries {
		if entry.IsRejected {
			result.RejectedIndexes = append(result.RejectedIndexes, index)
		}
		result.Candidates = append(result.Candidates, &candidate{Key: entry.Key, Entry: wireEntry(*entry.Entry)})
		result.SourceIndexes = append(result.SourceIndexes, entry.sourceIndex)
	}
	result.End, result.Pushes = r.page.end, slices.Collect(maps.Values(r.pushes))
	if parameters.Mode == readArrivalRanges {
		result.ArrivalRanges = r.arrivalRanges
	}
	return result, nil
}

// scanSources scans the blocks of sections, and then the task's records. All blocks are in one scan, so that they share round trips
// to the bucket.
func (r *sourceRead) scanSources(ctx context.Context, sections [][]block.Ref) error {
	r.arrivalRanges = slices.Repeat([]model.TimeRange{model.EmptyTimeRange}, len(sections)+len(r.task.Records))
	var units []scanUnit
	var sourceIndexes []int
	for index, refs := range sections {
		for _, ref := range refs {
			units, sourceIndexes = append(units, scanUnit{ref: ref}), append(sourceIndexes, index)
		}
	}
	r.visitRows = func(ctx context.Context, rows *block.Rows) error {
		r.sourceIndex = sourceIndexes[rows.Block]
		return r.readRows(ctx, rows)
	}
	if err := r.scanUnits(ctx, units); err != nil {
		return err
	}
	r.visitRows = r.readRows
	for index := range r.task.Records {
		r.sourceIndex = len(sections) + index
		if err := r.scanUnits(ctx, []scanUnit{{recordIndex: index}}); err != nil {
			return err
		}
	}
	return nil
}

func (r *sourceRead) readRows(ctx context.Context, rows *block.Rows) error {
	keepTimeRange(rows, r.options.TimeRange)
	if err := rows.Load(block.PartIdentity); err != nil {
		return err
	}
	r.keepSelectedRows(rows)
	if len(rows.Spans) == 0 || r.parameters.Mode == readArrivalRanges {
		return r.task.Checkpoint(ctx)
	}
	if !r.parameters.AddsEarlierLevels {
		if err := r.processor.FilterRows(rows); err != nil || len(rows.Spans) == 0 {
			return err
		}
	}
	if err := rows.Load(block.PartLines | block.PartMetadata); err != nil {
		return err
	}
	var key model.StreamKey
	for _, span := range rows.Spans {
		if !bytes.Equal(key, rows.GetKey(span.Stream)) {
			key = bytes.Clone(rows.GetKey(span.Stream))
			r.processor.SetStream(key)
		}
		for row := span.From; row < span.To; row++ {
			entry := rows.GetEntry(row)
			isRejected := r.parameters.AddsEarlierLevels && !r.processor.Matches(&entry)
			if !isRejected || matchesEarlierLevel(r.processor, key, entry) {
				r.addEntry(key, &entry, isRejected)
			}
			if err := cmp.Or(r.processor.Err(), r.task.Checkpoint(ctx)); err != nil {
				return err
			}
		}
	}
	return r.task.ReserveResult(r.page.size + pushSummaryBytes*int64(len(r.pushes)))
}

// keepSelectedRows deselects the rows that their arrivals exclude, so that their lines are not read.
func (r *sourceRead) keepSelectedRows(rows *block.Rows) {
	arrivalRange := &r.arrivalRanges[r.sourceIndex]
	var kept []block.Span
	for _, span := range rows.Spans {
		for row := span.From; row < span.To; row++ {
			arrival := rows.GetLastArrival(row)
			if arrival < r.page.from.Arrival || arrival > r.page.end.Arrival || !r.parameters.Filter.selects(arrival, rows.Timestamps[row]) {
				continue
			}
			*arrivalRange = arrivalRange.Union(model.TimeRange{Min: arrival, Max: arrival})
			if last := len(kept) - 1; last >= 0 && kept[last].Stream == span.Stream && kept[last].To == row {
				kept[last].To++
			} else {
				kept = append(kept, block.Span{Stream: span.Stream, From: row, To: row + 1})
			}
		}
	}
	rows.Spans = append(rows.Spans[:0], kept...)
}

// addEntry retains key, but not entry.
func (r *sourceRead) addEntry(key model.StreamKey, entry *model.Entry, isRejected bool) {
	added := newSourcedEntry(StoredEntry{key, entry})
	if r.parameters.Mode == readPushes {
		push := r.pushes[entry.GetLastArrival()]
		push.Arrival = entry.GetLastArrival()
		push.Digest += added.Identity
		push.Bytes += added.getSize()
		r.pushes[push.Arrival] = push
	} else if r.page.admits(&added) {
		added.Entry = newCandidate(key, entry).getEntry()
		added.sourceIndex, added.IsRejected = r.sourceIndex, isRejected
		r.page.addEntry(added)
	}
}
