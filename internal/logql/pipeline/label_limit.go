package pipeline

import (
	"math"

	"ringlog/internal/block"
	"ringlog/internal/model"
)

// One value can be extracted under thousands of names, and a nested key is repeated in the name of each field below it. So
// the labels of an entry are limited, and the stages end for an entry that exceeds the limit.
const (
	// maxLabelBytes bounds the names and values that parsers extract from one entry, beyond twice the length of its line.
	maxLabelBytes = 8 << 20
	// LabelOverheadBytes is the memory of a model.Label beyond its text.
	LabelOverheadBytes = 32
	// maxColumnBytes bounds the values of all columns of a block. No row that they decide can exceed maxLabelBytes.
	maxColumnBytes = maxLabelBytes - (maxProjectedNames+1)*(maxNameBytes+LabelOverheadBytes)
)

var errLabelLimit = newStageError("LabelLimitErr", "the extracted labels exceed 8 MiB; extract or group by fewer labels")

// startLine sets the stored line, before the first stage.
func (s *state) startLine(line []byte) { s.line, s.storedLineBytes = line, len(line) }

// isOverLimit also counts the arena, which holds the decoded and copied text of every stage.
func (s *state) isOverLimit() bool {
	limit := maxLabelBytes + 2*s.storedLineBytes
	return s.extractedBytes > limit || s.getArenaBytes() > limit+maxComputedBytes+maxComputedBytes/2
}

// exceedsColumnLimit reports whether the columns hold too much for the rows of the block to be decided on them.
func (p *predicate) exceedsColumnLimit() bool {
	size := 0
	for _, column := range p.columns {
		if column.Column != nil {
			size += column.Values.Size()
		}
	}
	return size > maxColumnBytes
}

// Upper bounds of the bytes that a stage counts toward the limit, for each byte of the line.
const (
	// fieldExpansion is for the fields of a parser. One of 5 bytes can have a name of maxNameBytes.
	fieldExpansion = 256
	// copyExpansion is for one copy of the line or of a value, which may be decoded.
	copyExpansion = 4
	// maxSafeBytes leaves the rest of maxLabelBytes to the names in the query's text.
	maxSafeBytes = 6 << 20
)

// limitCheck lets filters see LabelLimitErr. A program extracts only the labels that it needs, so it cannot tell whether all of them
// exceed the limit. For the few lines that are long enough for that, a second program extracts them all.
type limitCheck struct {
	pipeline *Pipeline
	// filterIndex is the index of the last stage that tests the error.
	filterIndex int
	// maxSafeLineBytes is a length up to which no line can exceed the limit before that stage.
	maxSafeLineBytes int
	// full is created on demand. A Processor also materializes entries with it.
	full *program
}

// newLimitCheck returns nil unless a filter tests the error after a parser.
func (p *Pipeline) newLimitCheck() (check *limitCheck) {
	expansion, hasParser := 0, false
	for index, compiled := range p.stages {
		if compiled.testsError && hasParser {
			check = &limitCheck{pipeline: p, filterIndex: index, maxSafeLineBytes: maxSafeBytes / expansion}
		}
		expansion += copyExpansion + compiled.labelExpansion
		hasParser = hasParser || compiled.isParser
	}
	return check
}

// newFullProgram returns a program that produces all labels, and ends when they exceed the limit.
func (p *Pipeline) newFullProgram() *program {
	full := p.newProgram(demand{allLabels: true, line: true})
	full.limitCheck = nil
	return full
}

func (c *limitCheck) getFullProgram() *program {
	if c.full == nil {
		c.full = c.pipeline.newFullProgram()
	}
	return c.full
}

// findExceedingStage returns the index of the stage in which all labels of entry exceed the limit, or math.MaxInt if none
// before filterIndex does. caller has the stream and the checkpoints.
func (c *limitCheck) findExceedingStage(caller *program, entry *model.Entry) int {
	s := &c.getFullProgram().state
	s.checkpoints = caller.state.checkpoints
	c.full.loader.setStream(caller.loader.key)
	c.full.loader.load(s, entry)
	for position, compiled := range c.full.compiled {
		if compiled.index >= c.filterIndex || !runAll(c.full.stages[position:position+1], s) {
			break
		}
		if s.isOverLimit() {
			return compiled.index
		}
	}
	return math.MaxInt
}

// runWithLimitCheck is runAll for the loaded entry, with LabelLimitErr set after the stage that causes it. If the labels of p
// itself exceed the limit, only the stages that test or drop the error still run.
func (p *program) runWithLimitCheck(entry *model.Entry) bool {
	s, exceedingIndex, isChecked := &p.state, math.MaxInt, false
	for position, run := range p.stages {
		compiled := &p.compiled[position]
		if !isChecked && len(s.line) > p.limitCheck.maxSafeLineBytes && compiled.index <= p.limitCheck.filterIndex {
			exceedingIndex, isChecked = p.limitCheck.findExceedingStage(p, entry), true
		}
		if compiled.index > exceedingIndex {
			s.setError(errLabelLimit)
			exceedingIndex = math.MaxInt
		}
		if s.isOverLimit() && !compiled.testsError && !compiled.onlyDropsErrors {
			continue
		}
		if s.checkpoints.AddWork(len(s.line)) != nil || !run(s) {
			return false
		}
	}
	return true
}

// deferLongLines defers the rows whose lines exceed maxLineBytes.
func (p *predicate) deferLongLines(maxLineBytes int) error {
	if err := p.rows.Load(block.PartSizes); err != nil {
		return err
	}
	p.deferRows(func(row uint32) bool { return p.rows.GetLineBytes(row) > maxLineBytes })
	return nil
}
