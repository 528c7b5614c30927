package metrics

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"ringlog/internal/block"
	"ringlog/internal/block/frame"
	"ringlog/internal/logql"
	"ringlog/internal/logql/metric"
	"ringlog/internal/model"
	"ringlog/internal/query/wire"
	"ringlog/internal/query/worker"
	"ringlog/internal/status"
	"ringlog/internal/storage/table"
	"ringlog/internal/transport"
)

// tableProcedure aggregates sources of an overlay, and those of their entries that the tables report as copies.
const tableProcedure wire.Procedure[tableParameters, tableResult] = transport.ProcedureCountThroughTables

const (
	// A task sends its rows when it has maxPendingRows, each of which takes pendingRowBytes until the reply.
	maxPendingRows, pendingRowBytes = 64 << 10, 112
	// copyPositionBytes is the memory of a copy until the second scan.
	copyPositionBytes = 8
)

type tableParameters struct {
	// Leaf, Sum and Cell are as in scanParameters.
	Leaf  leafName    `cbor:"1,keyasint"`
	Sum   []byte      `cbor:"2,keyasint,omitempty"`
	Cell  wire.Cell   `cbor:"3,keyasint"`
	Count table.Count `cbor:"4,keyasint"`
	// SourceIndexes holds the number of each source within the count, which is the same in every attempt. The
	// sections come first, and then the records.
	SourceIndexes []int `cbor:"5,keyasint"`
	// CallTimeout is how long the task waits for a table.
	CallTimeout time.Duration `cbor:"6,keyasint"`
}

type tableResult struct {
	// Partial has all entries, and Duplicates, unless it is empty, those that are counted elsewhere.
	Partial    []byte `cbor:"1,keyasint,omitempty"`
	Duplicates []byte `cbor:"2,keyasint,omitempty"`
	// Refusal and LimitMessage, which is as in scanResult, replace the other fields.
	Refusal      tableRefusal `cbor:"3,keyasint,omitempty"`
	LimitMessage string       `cbor:"4,keyasint,omitempty"`
}

// sentBlock is a block of which a task has sent rows to the tables.
type sentBlock struct {
	id worker.BlockID
	// source is an index in tableParameters.SourceIndexes.
	source int
	// copies holds the ascending rows that the tables have reported as copies.
	copies []uint32
}

// tableTask is a run of tableProcedure. Its first scan aggregates all entries and sends their rows. Its second scan reads
// only the blocks with copies, and needs no digest.
type tableTask struct {
	task       *worker.Task
	parameters *tableParameters
	config     Config
	// refs is parallel to the sections.
	refs [][]block.Ref
	// filtersByLevel means that the aggregate may reject one copy of an entry and accept another.
	filtersByLevel bool

	blocks    []sentBlock
	copyCount int
	// pending holds the rows that are not sent yet. pendingSources and pendingPositions are parallel to it.
	pending          []table.Row
	pendingSources   []uint32
	pendingPositions []rowPosition
}

// rowPosition is a row of an element of tableTask.blocks.
type rowPosition struct{ block, row uint32 }

func runTableTask(ctx context.Context, task *worker.Task, parameters *tableParameters, config Config) (tableResult, error) {
	result, err := (&tableTask{task: task, parameters: parameters, config: config}).computeResult(ctx)
	if metric.IsLimitError(err) {
		return tableResult{LimitMessage: err.Error()}, nil
	}
	if refusal, isRefused := errors.AsType[tableRefusal](err); isRefused {
		return tableResult{Refusal: refusal}, nil
	}
	return result, err
}

func (t *tableTask) computeResult(ctx context.Context) (result tableResult, err error) {
	if sourceCount := len(t.task.Sections) + len(t.task.Records); sourceCount != len(t.parameters.SourceIndexes) {
		return result, status.Errorf(status.InvalidArgument, "a task of %d sources has %d source indexes",
			sourceCount, len(t.parameters.SourceIndexes))
	}
	total, options, err := t.newAggregate(ctx)
	if err != nil {
		return result, err
	}
	if t.refs, err = t.task.SelectBlocksToScan(ctx, options); err != nil {
		return result, err
	}
	stats, err := t.scanSources(ctx, options, func(int) bool { return true }, func(source int, id worker.BlockID, rows *block.Rows) error {
		return t.visitRows(ctx, total, sentBlock{id: id, source: source}, rows)
	})
	if t.task.AddScanStats(stats); err == nil {
		err = t.sendPendingRows(ctx)
	}
	if err == nil {
		result.Partial, err = total.MarshalBinary()
	}
	if err == nil && t.copyCount > 0 {
		result.Duplicates, err = t.aggregateCopies(ctx, int64(len(result.Partial)))
	}
	return result, err
}

func (t *tableTask) newAggregate(ctx context.Context) (aggregate RowAggregate, options block.ScanOptions, err error) {
	parameters, checkpoint := t.parameters, func() error { return t.task.Checkpoint(ctx) }
	var leaf *logql.Leaf
	if len(parameters.Sum) > 0 {
		aggregate, options, err = t.config.NewSum(ctx, t.task, parameters.Sum, parameters.Cell)
	} else if leaf, err = parameters.Leaf.parseLeaf(); err == nil {
		aggregate = newTaskPartial(t.task, &parameters.Leaf, leaf, t.config, checkpoint)
		options, t.filtersByLevel = leaf.NewScanOptions(parameters.Cell.Keys, parameters.Cell.TimeRange), leaf.Pipeline.FiltersByLevel()
		options.UsesCachedMatches = !parameters.Leaf.SkipsCachedResults
	}
	options.Checkpoint, options.SkipTimes = checkpoint, false
	return aggregate, options, err
}

// scanSources calls visit for the blocks of the selected sources that have a selected row.
func (t *tableTask) scanSources(ctx context.Context, options block.ScanOptions, isSelected func(source int) bool,
	visit func(source int, id worker.BlockID, rows *block.Rows) error,
) (block.Stats, error) {
	scanner := t.task.NewScanner(options)
	defer scanner.Close()
	var refs []block.Ref
	var refSources []int
	for source, blocks := range t.refs {
		if isSelected(source) {
			refs, refSources = append(refs, blocks...), append(refSources, slices.Repeat([]int{source}, len(blocks))...)
		}
	}
	err := scanner.ScanBlocks(refs, t.task.NewFetchFunc(ctx), func(rows *block.Rows) error {
		key := getBlockKey(refs[rows.Block])
		return visit(refSources[rows.Block], worker.BlockID{ObjectKey: key.objectKey, Position: key.offset}, rows)
	})
	for index := 0; err == nil && index < len(t.task.Records); index++ {
		if source := len(t.task.Sections) + index; isSelected(source) {
			// A missing record makes the task stale, in either scan.
			_, err = t.task.ScanRecord(ctx, scanner, index, func(rows *block.Rows) error {
				return visit(source, worker.BlockID{Record: t.task.Records[index].GetKey(), Position: int64(rows.Block)}, rows)
			})
		}
	}
	return scanner.Stats(), err
}

// visitRows is the first scan's work on one block.
func (t *tableTask) visitRows(ctx context.Context, total RowAggregate, visited sentBlock, rows *block.Rows) (err error) {
	if t.filtersByLevel {
		// A copy that the filter rejects may be the earliest one, whose level decides.
		err = t.addPendingRows(ctx, visited, rows)
	}
	if err == nil && len(rows.Spans) > 0 {
		err = total.AddRows(rows)
	}
	if err == nil && !t.filtersByLevel {
		err = t.addPendingRows(ctx, visited, rows)
	}
	if err == nil && len(t.pending) >= maxPendingRows {
		err = t.sendPendingRows(ctx)
	}
	return cmp.Or(err, t.task.ReserveWorkingMemory(total.Size()+t.getMemoryBytes()), t.task.Checkpoint(ctx))
}

func (t *tableTask) getMemoryBytes() int64 {
	const sentBlockBytes = 96
	return int64(cap(t.pending)*pendingRowBytes + t.copyCount*copyPositionBytes + cap(t.blocks)*sentBlockBytes)
}

func (t *tableTask) addPendingRows(ctx context.Context, visited sentBlock, rows *block.Rows) error {
	if len(rows.Spans) == 0 {
		return nil
	}
	digests, err := t.task.GetDigests(ctx, visited.id, rows)
	if err != nil {
		return err
	}
	for _, span := range rows.Spans {
		for row := span.From; row < span.To; row++ {
			t.pending = append(t.pending, table.Row{Second: table.GetSecond(rows.Timestamps[row]), Digest: digests[row], Level: model.Level(rows.Levels[row])})
			t.pendingSources = append(t.pendingSources, uint32(t.parameters.SourceIndexes[visited.source]))
			t.pendingPositions = append(t.pendingPositions, rowPosition{uint32(len(t.blocks)), row})
		}
	}
	t.blocks = append(t.blocks, visited)
	return nil
}

// sendPendingRows adds the copies among the pending rows to t.blocks.
func (t *tableTask) sendPendingRows(ctx context.Context) error {
	if len(t.pending) == 0 {
		return nil
	}
	var kinds []table.Kind
	if err := t.task.RunBlocking(ctx, func() (err error) {
		callContext, cancel := context.WithTimeout(ctx, t.parameters.CallTimeout)
		defer cancel()
		kinds, err = t.config.Tables.AddCountRows(callContext, &t.parameters.Count, t.pending, t.pendingSources)
		switch {
		case err == nil || ctx.Err() != nil:
			return context.Cause(ctx)
		case status.GetCode(err) == status.TooLarge:
			return refusalManyRows
		}
		return refusalUnavailable
	}); err != nil {
		return err
	}
	for index, kind := range kinds {
		switch position := t.pendingPositions[index]; kind {
		case table.KindNew:
		case table.KindCopy:
			t.blocks[position.block].copies = append(t.blocks[position.block].copies, position.row)
			t.copyCount++
		default:
			return refusalLevel
		}
	}
	t.pending, t.pendingSources, t.pendingPositions = t.pending[:0], t.pendingSources[:0], t.pendingPositions[:0]
	return nil
}

// aggregateCopies is the second scan. The task holds a result of resultBytes already.
func (t *tableTask) aggregateCopies(ctx context.Context, resultBytes int64) ([]byte, error) {
	copiesByBlock, hasCopies := map[worker.BlockID][]uint32{}, make([]bool, len(t.parameters.SourceIndexes))
	for _, sent := range t.blocks {
		if len(sent.copies) > 0 {
			copiesByBlock[sent.id], hasCopies[sent.source] = sent.copies, true
		}
	}
	for source := range t.refs {
		t.refs[source] = slices.DeleteFunc(t.refs[source], func(ref block.Ref) bool {
			key := getBlockKey(ref)
			return copiesByBlock[worker.BlockID{ObjectKey: key.objectKey, Position: key.offset}] == nil
		})
	}
	duplicates, options, err := t.newAggregate(ctx)
	if err != nil {
		return nil, err
	}
	var isCopy []bool
	_, err = t.scanSources(ctx, options, func(source int) bool { return hasCopies[source] }, func(_ int, id worker.BlockID, rows *block.Rows) (err error) {
		isCopy = frame.ResizeZeroed(isCopy, rows.CountRows())
		for _, row := range copiesByBlock[id] {
			isCopy[row] = true
		}
		if rows.KeepRows(isCopy); len(rows.Spans) > 0 {
			err = duplicates.AddRows(rows)
		}
		return cmp.Or(err, t.task.ReserveWorkingMemory(resultBytes+duplicates.Size()+t.getMemoryBytes()), t.task.Checkpoint(ctx))
	})
	if err != nil {
		return nil, err
	}
	return duplicates.MarshalBinary()
}
