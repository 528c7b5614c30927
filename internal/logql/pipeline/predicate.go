package pipeline

import (
	"slices"

	"ringlog/internal/block"
	"ringlog/internal/block/frame"
	"ringlog/internal/block/shred"
	"ringlog/internal/model"
)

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
	// values holds the result of the step of unwrap for each accepted row.
	values []float64
	// parsers lists those whose steps have run.
	parsers []*columnParser
	// shredded is nil unless shapes is loaded.
	shredded *shred.Column
	shapes   shred.Shapes

	// The other fields are scratch buffers.
	marks           []bool
	codes, classes  []uint32
	merged          []uint32
	classesByPair   map[uint64]uint32
	codesByConstant map[*binding]uint32
	hasUnknownCode  bool
	outcomes        []outcome
	numbers         []float64
	sources         []shapeSource
	fieldReads      []fieldRead
	fieldValues     shred.Values
	lines           shred.Strings
	metadata        model.Metadata
}

func (p *Pipeline) newPredicate(output demand, rowProgram *program) *predicate {
	plan := p.planColumns(output)
	result := &predicate{plan: plan, program: rowProgram, deferredInput: p.getColumns(output), classesByPair: map[uint64]uint32{}, codesByConstant: map[*binding]uint32{}}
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
	p.accepted = rows.ListRows(slices.Grow(p.accepted[:0], rows.CountRows()))
	p.deferred = p.deferred[:0]
	p.selectedCount = len(p.accepted)
	p.parsers = p.parsers[:0]
	p.shredded = nil
	p.shapes = shred.Shapes{} // The earlier ones may belong to a scanner that another goroutine now uses.
	p.state.checkpoints = p.program.state.checkpoints
	for _, column := range p.columns {
		column.Column = nil
		column.parserCount = 0
	}
	return p.runSequence(p.steps)
}

// runSequence runs steps while a row is accepted.
func (p *predicate) runSequence(steps []func() error) error {
	for index := 0; index < len(steps) && len(p.accepted) > 0; index++ {
		work := len(p.accepted)
		if err := steps[index](); err != nil {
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

// rejectRows is slices.DeleteFunc on p.accepted, but has no branch, and is small enough to be inlined with isRejected.
func (p *predicate) rejectRows(isRejected func(row uint32) bool) {
	rows, count := p.accepted, 0
	for _, row := range rows {
		rows[count] = row
		count += toInteger(!isRejected(row))
	}
	p.accepted = rows[:count]
}

// removeMarked is slices.DeleteFunc for the rows that marks has set.
func removeMarked(rows []uint32, marks []bool) []uint32 {
	count := 0
	for _, row := range rows {
		rows[count] = row
		count += toInteger(!marks[row])
	}
	return rows[:count]
}

func toInteger(value bool) int {
	if value {
		return 1
	}
	return 0
}

func (p *predicate) deferAllRows() error {
	p.deferred = append(p.deferred, p.accepted...)
	p.accepted = p.accepted[:0]
	return nil
}

// markRows sets p.marks to whether each row is in one of lists.
func (p *predicate) markRows(lists ...[]uint32) {
	p.marks = frame.ResizeZeroed(p.marks, p.rows.CountRows())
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
		p.rows.KeepListedRows(p.listSelected())
	}
}

// listSelected sorts p.deferred, and returns the accepted and the deferred rows in order.
func (p *predicate) listSelected() []uint32 {
	if len(p.deferred) == 0 {
		return p.accepted
	}
	slices.Sort(p.deferred)
	accepted, merged := p.accepted, p.merged[:0]
	for _, row := range p.deferred {
		for ; len(accepted) > 0 && accepted[0] < row; accepted = accepted[1:] {
			merged = append(merged, accepted[0])
		}
		merged = append(merged, row)
	}
	p.merged = append(merged, accepted...)
	return p.merged
}

// runRemaining runs plan.remaining on an accepted row, and leaves the result in s. It stops at an error, since a line_format
// that fails keeps the stored line.
func (p *predicate) runRemaining(s *state, row uint32) decision {
	loadLabels(s, p.remainingColumns, row)
	s.line = nil
	result := decisionKeep
	for index := 0; index < len(p.remaining) && result == decisionKeep; index++ {
		result = getDecision(runAll(p.remaining[index:index+1], s), s)
	}
	return result
}
