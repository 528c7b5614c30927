package pipeline

import (
	"slices"

	"ringlog/internal/block"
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

// boundFilteredLineBytes returns a length of lines up to which the labels that the filters need cannot exceed the limit. hasBound is
// false if they never can, since they copy each part of the line at most twice.
func (p *Pipeline) boundFilteredLineBytes() (lineBytes int, hasBound bool) {
	expansion := 0
	p.plan(demand{}, func(compiled compiledStage, after *demand) {
		switch {
		case !compiled.isParser:
		case !after.allLabels:
			expansion += max(min(len(after.names), compiled.extractionCount), 1)
		case compiled.flattensJSON:
			expansion += copyExpansion + nestedNameExpansion
		default:
			expansion += copyExpansion + compiled.labelExpansion
		}
	})
	return maxSafeBytes / max(expansion, 1), expansion > 2
}

// deferLongRows defers the rows whose lines exceed maxBytes.
func (p *predicate) deferLongRows(maxBytes int) error {
	if err := p.rows.Load(block.PartSizes); err != nil {
		return err
	}
	p.deferRows(func(row uint32) bool { return p.rows.GetLineBytes(row) > maxBytes })
	return nil
}

// newLimitStep returns a step that defers the rows whose labels could exceed the limit.
func (p *predicate) newLimitStep(check *limitCheck) func() error {
	// The parser extracts no label. It only tells whether the keys are the same in all lines of a shape.
	parser := &columnParser{shapeParser: newShapeParser(compiledStage{newInstance: newJSONFlattener, testShape: newJSONShapeTest(false)}, projection{})}
	return func() error {
		isLong := func(row uint32) bool { return p.rows.GetLineBytes(row) > check.maxSafeLineBytes }
		if err := p.rows.Load(block.PartSizes); err != nil || !slices.ContainsFunc(p.accepted, isLong) {
			return err
		}
		parser.parsed = parser.parsed[:0]
		hasShapes, err := p.loadShapes(parser)
		if !hasShapes {
			p.deferRows(isLong)
			return err
		}
		rowShapes, err := p.shredded.ReadRowShapes()
		if err != nil {
			return err
		}
		p.deferRows(func(row uint32) bool {
			shape := parser.parsed[rowShapes[row]]
			return isLong(row) && (shape.mayFail || check.boundLabelBytes(p.rows.GetLineBytes(row), shape.jsonNameBytes) > maxSafeBytes)
		})
		return nil
	}
}

// getMemoryBytes approximates the memory of the labels, their index and the arena.
func (s *state) getMemoryBytes() int64 {
	const indexedLabelBytes = 128
	return int64(cap(s.labels)*indexedLabelBytes + s.getArenaBytes())
}

// GetLabelBytes approximates the memory for the labels of the current entry. The checkpoint function may call it.
func (p *program) GetLabelBytes() int64 {
	if p.limitCheck != nil && p.limitCheck.full != nil {
		return p.state.getMemoryBytes() + p.limitCheck.full.state.getMemoryBytes()
	}
	return p.state.getMemoryBytes()
}
