package pipeline

import (
	"ringlog/internal/block/frame"
)

// maxJunctionTerms is the number of operands up to which each operand of a junction gets a step, with a column of its own.
const maxJunctionTerms = 8

type decision uint8

const (
	decisionPending decision = iota
	decisionKeep
	decisionDrop
	decisionUnknown
)

// outcome is the result of a stage for a class of rows.
type outcome struct {
	decision decision
	// seriesIndex is an index in Samples.Series.
	seriesIndex uint32
	value       float64
}

func getDecision(isKept bool, s *state) decision {
	switch {
	case !isKept:
		return decisionDrop
	case s.hasError():
		return decisionUnknown
	}
	return decisionKeep
}

// countTerms returns the number of the operands of s that are no junctions, or 1 if s is none.
func (s *compiledStage) countTerms() (count int) {
	for index := range s.terms {
		count += s.terms[index].countTerms()
	}
	return max(count, 1)
}

// newFilterStep returns the step of a label filter or of unwrap, and the columns that it reads. It tests the operands of a
// junction one by one, since their labels together have nearly as many combinations as there are rows.
func (p *predicate) newFilterStep(filter *compiledStage) (step func() error, columns []*labelColumn) {
	if len(filter.terms) == 0 || filter.countTerms() > maxJunctionTerms {
		return p.newTestStep(filter)
	}
	steps := make([]func() error, len(filter.terms))
	for index := range steps {
		var termColumns []*labelColumn
		steps[index], termColumns = p.newFilterStep(&filter.terms[index])
		columns = append(columns, termColumns...)
	}
	if filter.isOr {
		return p.newDisjunctionStep(steps, columns), columns
	}
	return func() error { return p.runSequence(steps) }, columns
}

// newDisjunctionStep returns a step that runs each of steps on the rows that the previous ones rejected.
func (p *predicate) newDisjunctionStep(steps []func() error, columns []*labelColumn) func() error {
	var initial, rejected []uint32
	return func() error {
		// A column holds only the rows that are accepted when it is loaded.
		if err := p.loadColumns(columns); err != nil {
			return err
		}
		initial = append(initial[:0], p.accepted...)
		rejected = append(rejected[:0], p.accepted...)
		for index := 0; index < len(steps) && len(rejected) > 0; index++ {
			p.accepted = append(p.accepted[:0], rejected...)
			if err := steps[index](); err != nil {
				return err
			}
			p.markRows(p.accepted, p.deferred)
			rejected = removeMarked(rejected, p.marks)
		}
		p.markRows(rejected, p.deferred)
		p.accepted = append(p.accepted[:0], removeMarked(initial, p.marks)...)
		return nil
	}
}

// newTestStep is newFilterStep for a stage that runs once for each combination of its labels.
func (p *predicate) newTestStep(test *compiledStage) (step func() error, columns []*labelColumn) {
	columns, run := p.findColumns(test.getInputs()), test.newInstance(projection{})
	// A stage without columns reads only error labels.
	isNumeric := test.testNumber != nil && len(columns) > 0
	if isNumeric {
		columns[0] = &labelColumn{name: columns[0].name, index: columns[0].index, isNumeric: true}
		p.columns = append(p.columns, columns[0])
	}
	evaluate := func(row uint32) outcome {
		if isNumeric && columns[0].Codes[row] == columns[0].numberCode {
			return outcome{decision: decisionKeep}
		}
		loadLabels(&p.state, columns, row)
		isKept := run(&p.state)
		return outcome{decision: getDecision(isKept, &p.state), value: p.state.value}
	}
	return func() error {
		classes, err := p.evaluateClasses(columns, evaluate)
		if err != nil || len(p.accepted) == 0 {
			return err
		}
		if test.setsValue {
			p.setValues(columns[0], classes)
		} else if isNumeric {
			p.testNumbers(columns[0], test.testNumber)
		}
		return nil
	}, columns
}

// setValues makes p.values the numbers of column, and adds the values of p.outcomes for the rows that have text.
func (p *predicate) setValues(column *labelColumn, classes []uint32) {
	column.numbers = frame.Resize(column.numbers, len(column.Codes))
	p.values = column.numbers
	if column.isNumeric && column.isUniform && column.Codes[p.accepted[0]] == column.numberCode {
		return
	}
	for _, row := range p.accepted {
		if code := column.Codes[row]; !column.isNumeric || code != column.numberCode {
			p.values[row] = p.outcomes[classes[row]].value
		}
	}
}

func (p *predicate) testNumbers(column *labelColumn, test *numberTest) {
	codes, numbers, numberCode, threshold, isKept := column.Codes, column.numbers, column.numberCode, test.threshold, test.isKept
	p.rejectRows(func(row uint32) bool {
		return codes[row] == numberCode && !isKept[toInteger(numbers[row] >= threshold)+toInteger(numbers[row] > threshold)]
	})
}

// evaluateClasses calls evaluate with one accepted row of each class of columns, stores the result in p.outcomes, and applies
// its decision to all rows of the class. It returns the result of classifyRows.
func (p *predicate) evaluateClasses(columns []*labelColumn, evaluate func(row uint32) outcome) (classes []uint32, err error) {
	const evaluationWork = 32
	classes, classCount, err := p.classifyRows(columns)
	if err != nil {
		return nil, err
	}
	p.outcomes = frame.ResizeZeroed(p.outcomes, classCount)
	outcomes, rows := p.outcomes, p.accepted
	if classCount == 1 {
		rows = rows[:min(len(rows), 1)]
	}
	var hasDecision [decisionUnknown + 1]bool
	for ; len(rows) > 0; rows = skipEvaluated(rows, classes, outcomes) {
		if err := p.state.checkpoints.AddWork(evaluationWork); err != nil {
			return nil, err
		}
		result := evaluate(rows[0])
		outcomes[classes[rows[0]]] = result
		hasDecision[result.decision] = true
	}
	if !hasDecision[decisionKeep] && !hasDecision[decisionUnknown] {
		p.accepted = p.accepted[:0]
	} else if hasDecision[decisionDrop] {
		p.rejectRows(func(row uint32) bool { return outcomes[classes[row]].decision == decisionDrop })
	}
	if hasDecision[decisionUnknown] {
		p.deferRows(func(row uint32) bool { return outcomes[classes[row]].decision == decisionUnknown })
	}
	return classes, p.state.checkpoints.Err()
}

// skipEvaluated returns rows from the first one whose class has no outcome.
func skipEvaluated(rows, classes []uint32, outcomes []outcome) []uint32 {
	for position, row := range rows {
		if outcomes[classes[row]].decision == decisionPending {
			return rows[position:]
		}
	}
	return nil
}
