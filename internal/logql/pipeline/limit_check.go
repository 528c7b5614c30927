package pipeline

import (
	"math"
	"slices"

	"ringlog/internal/model"
)

// Upper bounds of the bytes that a stage counts toward the limit, for each byte of the line.
const (
	// nestedNameExpansion is for flattened JSON names. A field of 5 bytes can have a name of maxNameBytes.
	nestedNameExpansion = 256
	// flatNameExpansion is for the names of logfmt and unpack. A field of 2 bytes counts LabelOverheadBytes.
	flatNameExpansion = 20
	// copyExpansion is for one copy of the line or of a value, which may be decoded.
	copyExpansion = 4
	// maxSafeBytes leaves the rest of maxLabelBytes to the names in the query's text.
	maxSafeBytes = 6 << 20
)

// noStage is the index of no stage. It exceeds every other index.
const noStage = math.MaxInt

// limitCheck lets filters see LabelLimitErr. A program extracts only the labels that it needs, so it cannot tell whether all of them
// exceed the limit. A second program extracts them all, but only if the error could change the result for the entry, and
// an upper bound of their size exceeds maxSafeBytes.
type limitCheck struct {
	pipeline *Pipeline
	// filterIndex is the index of the last stage that tests the error.
	filterIndex int
	// selectorIndex is the index of the first stage for which selectsErrors is true, or noStage. An entry that an earlier
	// stage drops would also be dropped with the error.
	selectorIndex int
	// expansion and flattenerCount are sums over the stages before filterIndex.
	expansion, flattenerCount int
	// maxSafeLineBytes is a length up to which no line can exceed the limit before filterIndex.
	maxSafeLineBytes int
	// full is created on demand. A Processor also materializes entries with it.
	full *program
	// lines is a scratch buffer.
	lines [][]byte
}

// newLimitCheck returns nil unless a filter tests the error after a parser.
func (p *Pipeline) newLimitCheck() (check *limitCheck) {
	expansion, flattenerCount, hasParser := 0, 0, false
	for index, compiled := range p.stages {
		if compiled.testsError && hasParser {
			check = &limitCheck{
				pipeline: p, filterIndex: index, selectorIndex: noStage, expansion: expansion, flattenerCount: flattenerCount,
				maxSafeLineBytes: maxSafeBytes / (expansion + flattenerCount*nestedNameExpansion),
			}
		}
		expansion += copyExpansion + compiled.labelExpansion
		hasParser = hasParser || compiled.isParser
		if compiled.flattensJSON {
			flattenerCount++
		}
	}
	if index := slices.IndexFunc(p.stages, compiledStage.selectsErrors); check != nil && index >= 0 {
		check.selectorIndex = index
	}
	return check
}

// selectsErrors reports whether an entry that is dropped by this stage or a later one might be kept if it had an error.
func (s compiledStage) selectsErrors() bool {
	inputs := s.getInputs()
	return inputs.readsErrorLabels() && !s.neverSelectsErrors
}

// boundLabelBytes returns an upper bound of the labels of a line for which measureJSONNames returns nameBytes.
func (c *limitCheck) boundLabelBytes(lineBytes, nameBytes int) int {
	return c.expansion*lineBytes + c.flattenerCount*nameBytes
}

// mayExceed reports whether the labels could exceed the limit if the stages read the given lines.
func (c *limitCheck) mayExceed(lines [][]byte) bool {
	if !slices.ContainsFunc(lines, func(line []byte) bool { return len(line) > c.maxSafeLineBytes }) {
		return false
	}
	size := 0
	for _, line := range lines {
		size += c.boundLabelBytes(len(line), measureJSONNames(new(newJSONScanner(line)), 0))
	}
	return size > maxSafeBytes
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

// findExceedingStage returns the index of the stage in which all labels of entry exceed the limit, or noStage if none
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
	return noStage
}

// runWithLimitCheck is runAll for the loaded entry, with LabelLimitErr set after the stage that causes it. It sets p.exceedingIndex.
func (p *program) runWithLimitCheck(entry *model.Entry) bool {
	s, check, isKept := &p.state, p.limitCheck, true
	p.exceedingIndex, check.lines = noStage, append(check.lines[:0], s.line)
	position := 0
	for ; position < len(p.stages) && isKept && !s.isOverLimit(); position++ {
		line, index := s.line, p.compiled[position].index
		isKept = s.checkpoints.AddWork(len(line)) == nil && p.stages[position](s)
		if !isKept && index < check.selectorIndex {
			return false
		}
		if index < check.filterIndex && len(s.line) > 0 && (len(s.line) != len(line) || &s.line[0] != &line[0]) {
			check.lines = append(check.lines, s.line)
		}
	}
	switch {
	case !p.extractsAll && (s.isOverLimit() || check.mayExceed(check.lines)):
		p.exceedingIndex = check.findExceedingStage(p, entry)
	case s.isOverLimit() && p.compiled[position-1].index < check.filterIndex:
		p.exceedingIndex = p.compiled[position-1].index
	}
	switch {
	case s.isOverLimit() && (p.extractsAll || p.exceedingIndex == noStage):
		return p.resumeWithLimitError(position, p.exceedingIndex)
	case p.exceedingIndex != noStage:
		return p.runWithLimitError(entry, p.exceedingIndex)
	}
	return isKept
}

// runWithLimitError runs the stages on entry, and sets LabelLimitErr after the stage exceedingIndex.
func (p *program) runWithLimitError(entry *model.Entry, exceedingIndex int) bool {
	p.loader.load(&p.state, entry)
	return p.resumeWithLimitError(0, exceedingIndex)
}

// resumeWithLimitError continues with p.stages[position]. If the labels of p itself exceed the limit, only the stages that
// test or drop the error still run.
func (p *program) resumeWithLimitError(position, exceedingIndex int) bool {
	for s := &p.state; position < len(p.stages); position++ {
		compiled := &p.compiled[position]
		if compiled.index > exceedingIndex {
			s.setError(errLabelLimit)
			exceedingIndex = noStage
		}
		if s.isOverLimit() && !compiled.testsError && !compiled.onlyDropsErrors {
			continue
		}
		if s.checkpoints.AddWork(len(s.line)) != nil || !p.stages[position](s) {
			return false
		}
	}
	return true
}
