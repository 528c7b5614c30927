package pipeline

import (
	"slices"

	"ringlog/internal/block"
	"ringlog/internal/block/frame"
	"ringlog/internal/block/shred"
	"ringlog/internal/model"
)

// rebuiltChunkRows is the number of deferred rows whose lines are rebuilt at once, so that they stay in the CPU cache.
const rebuiltChunkRows = 256

// predicate runs a pipeline on the columns of a block. Each selected row starts as accepted (yes), and each step may
// reject it (no) or defer it (maybe). Only deferred rows are rebuilt, and run through the stages one by one.
//
// A step defers whatever is unusual: a line whose fields may confuse its parser, and any row that gets an error label. So
// an accepted row never has an error, and the steps need no rules of their own. They run the ordinary stages, once for
// each distinct combination of the labels that a stage reads.
type predicate struct {
	plan  *columnPlan
	steps []func() error
	// columns has an element for each of plan.labels, in the order of their projection, and then the numeric ones.
	columns []*labelColumn
	// remaining is the instance of plan.remaining, and remainingColumns its input.
	remaining        []stage
	remainingColumns []*labelColumn
	// program runs on the deferred rows that pass deferredFilters. It reads deferredInput.
	program         *program
	deferredFilters []*lineFilter
	deferredInput   Columns
	state           state

	// The following fields describe the current block.
	rows *block.Rows
	// accepted is sorted. selectedCount is the number of rows in rows.Spans, which include accepted and deferred.
	accepted, deferred []uint32
	selectedCount      int
	// values holds the result of unwrap for each row.
	values []float64
	// parsers lists those whose steps have run.
	parsers []*columnParser
	// shredded is nil unless shapes is loaded.
	shredded  *shred.Column
	shapes    shred.Shapes
	rowShapes []uint32

	// The other fields are scratch buffers.
	marks          []bool
	codes, classes []uint32
	classesByPair  map[uint64]uint32
	outcomes       []outcome
	numbers        []float64
	sources        []shapeSource
	fieldReads     []fieldRead
	fieldValues    shred.Values
	lines          shred.Strings
	metadata       model.Metadata
}

func (p *Pipeline) newPredicate(output demand, rowProgram *program) *predicate {
	plan := p.planColumns(output)
	result := &predicate{plan: plan, program: rowProgram, deferredInput: p.getColumns(output), classesByPair: map[uint64]uint32{}}
	for index, name := range plan.labels.getProjection().names {
		result.columns = append(result.columns, &labelColumn{name: name, index: index})
	}
	result.addSteps()
	result.deferredInput.Lines = result.deferredInput.Lines || len(result.deferredFilters) > 0
	if plan.isRemainingColumnar {
		result.remainingColumns = result.findColumns(plan.remainingInput)
		for _, planned := range plan.remaining {
			result.remaining = append(result.remaining, planned.newInstance(planned.after.getProjection()))
		}
	}
	return result
}

func (p *predicate) findColumns(inputs demand) []*labelColumn {
	return slices.DeleteFunc(slices.Clone(p.columns), func(column *labelColumn) bool { return column.isNumeric || !inputs.names[string(column.name)] })
}

// runSteps divides the selected rows by all stages but plan.remaining.
func (p *predicate) runSteps(rows *block.Rows) error {
	p.rows = rows
	p.accepted = rows.ListRows(slices.Grow(p.accepted[:0], len(rows.Timestamps)))
	p.deferred = p.deferred[:0]
	p.selectedCount = len(p.accepted)
	p.parsers = p.parsers[:0]
	p.shredded = nil
	p.state.checkpoints = p.program.state.checkpoints
	for _, column := range p.columns {
		column.Column = nil
		column.parserCount = 0
	}
	for index := 0; index < len(p.steps) && len(p.accepted) > 0; index++ {
		work := len(p.accepted)
		if err := p.steps[index](); err != nil {
			return err
		}
		if err := p.state.checkpoints.AddWork(work); err != nil {
			return err
		}
	}
	return nil
}

// deferRows defers the accepted rows for which isDeferred is true.
func (p *predicate) deferRows(isDeferred func(row uint32) bool) {
	kept := p.accepted[:0]
	for _, row := range p.accepted {
		if isDeferred(row) {
			p.deferred = append(p.deferred, row)
		} else {
			kept = append(kept, row)
		}
	}
	p.accepted = kept
}

// rejectRows is slices.DeleteFunc on p.accepted, but small enough to be inlined with isRejected.
func (p *predicate) rejectRows(isRejected func(row uint32) bool) {
	kept := p.accepted[:0]
	for _, row := range p.accepted {
		if !isRejected(row) {
			kept = append(kept, row)
		}
	}
	p.accepted = kept
}

func (p *predicate) deferAllRows() error {
	p.deferred = append(p.deferred, p.accepted...)
	p.accepted = p.accepted[:0]
	return nil
}

// markRows sets p.marks to whether each row is in one of lists.
func (p *predicate) markRows(lists ...[]uint32) {
	p.marks = frame.ResizeZeroed(p.marks, len(p.rows.Timestamps))
	for _, rows := range lists {
		for _, row := range rows {
			p.marks[row] = true
		}
	}
}

// deselectRejected removes the rejected rows from p.rows.Spans.
func (p *predicate) deselectRejected() {
	if count := len(p.accepted) + len(p.deferred); count < p.selectedCount {
		p.selectedCount = count
		p.markRows(p.accepted, p.deferred)
		p.rows.KeepRows(p.marks)
	}
}

// runRemaining runs plan.remaining on an accepted row, and leaves the result in s.
func (p *predicate) runRemaining(s *state, row uint32) bool {
	loadLabels(s, p.remainingColumns, row)
	return runAll(p.remaining, s)
}

// resolveDeferred rejects the deferred rows that fail a line filter or isKept, and deselects all rejected rows. It sets the
// stream of p.program before it calls isKept.
func (p *predicate) resolveDeferred(isKept func(row uint32, entry *model.Entry) (bool, error)) error {
	p.deselectRejected()
	if len(p.deferred) == 0 {
		return p.state.checkpoints.Err()
	}
	slices.Sort(p.deferred)
	getLine, err := p.openLines()
	if err != nil {
		return err
	}
	getMetadata, err := p.openMetadata()
	if err != nil {
		return err
	}
	var entry model.Entry
	spans, keptCount, stream := p.rows.Spans, 0, uint32(unknownCode)
	for position, row := range p.deferred {
		for row >= spans[0].To {
			spans = spans[1:]
		}
		if spans[0].Stream != stream {
			stream = spans[0].Stream
			p.program.loader.setStream(p.rows.GetKey(stream))
		}
		entry.Timestamp = p.rows.Timestamps[row]
		entry.Level = model.Level(p.rows.Levels[row])
		entry.Metadata = getMetadata(row)
		if entry.Line, err = getLine(position); err != nil {
			return err
		}
		isMatch := matchAll(p.deferredFilters, entry.Line, p.state.checkpoints)
		if isMatch {
			isMatch, err = isKept(row, &entry)
		}
		// The error of a checkpoint makes the result of the stages void, including their error.
		if checkpointErr := p.state.checkpoints.AddWork(1 + len(entry.Line) + len(entry.Metadata)); checkpointErr != nil {
			return checkpointErr
		}
		if err != nil {
			return err
		}
		if isMatch {
			p.deferred[keptCount] = row
			keptCount++
		}
	}
	p.deferred = p.deferred[:keptCount]
	p.deselectRejected()
	return nil
}

// openLines returns a function that must be called with each index of p.deferred in order.
func (p *predicate) openLines() (getLine func(position int) ([]byte, error), err error) {
	if !p.deferredInput.Lines {
		return func(int) ([]byte, error) { return nil, nil }, nil
	}
	shredded, err := p.rows.OpenShredded()
	if err != nil {
		return nil, err
	}
	if shredded == nil {
		return func(position int) ([]byte, error) { return p.rows.GetLine(p.deferred[position]), nil }, p.rows.Load(block.PartLines)
	}
	return func(position int) ([]byte, error) {
		if position%rebuiltChunkRows == 0 {
			p.lines.Reset()
			if err := shredded.AppendRows(&p.lines, p.deferred[position:min(position+rebuiltChunkRows, len(p.deferred))]); err != nil {
				return nil, err
			}
		}
		return p.lines.Get(position % rebuiltChunkRows), nil
	}, nil
}

// openMetadata returns a function whose result has at least the pairs that p.program reads, and is valid until its next call.
func (p *predicate) openMetadata() (getMetadata func(row uint32) model.Metadata, err error) {
	if p.deferredInput.AllMetadata && p.rows.HasMetadata() {
		return p.rows.GetMetadata, p.rows.Load(block.PartMetadata)
	}
	names := slices.DeleteFunc(slices.Clone(p.deferredInput.MetadataNames), func(name string) bool { return !p.rows.MayHaveMetadata(name) })
	columns := make([]*block.Column, len(names))
	for index, name := range names {
		if columns[index], err = p.rows.ReadMetadataColumn(name); err != nil {
			return nil, err
		}
	}
	return func(row uint32) model.Metadata {
		p.metadata = p.metadata[:0]
		for index, column := range columns {
			if column.Codes[row] != absentCode {
				p.metadata = model.AppendMetadataPair(p.metadata, names[index], viewAsString(column.Get(row)))
			}
		}
		return p.metadata
	}, nil
}
