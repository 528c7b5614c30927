package textsearch

// BlockFilter applies a requirement to the concatenated lines of a block. It serves one goroutine.
type BlockFilter struct {
	requirement Requirement
	hasLiteral  []bool
}

// NewBlockFilter returns a filter that keeps the lines for which requirement holds.
func NewBlockFilter(requirement Requirement) *BlockFilter {
	return &BlockFilter{requirement: requirement}
}

// Requirement returns the requirement that f applies.
func (f *BlockFilter) Requirement() Requirement { return f.requirement }

// FilterLines clears keep[i] unless the requirement holds for lines[offsets[i]:offsets[i+1]]. It searches each range
// of kept lines as one text for the most selective clause, and tests the other clauses only on the lines that remain.
func (f *BlockFilter) FilterLines(lines []byte, offsets []uint32, keep []bool) {
	if len(f.requirement) == 0 {
		return
	}
	f.hasLiteral = append(f.hasLiteral[:0], make([]bool, len(keep))...)
	first := f.requirement[0].getPasses()
	for start := 0; start < len(keep); start++ {
		if !keep[start] {
			continue
		}
		end := start + 1
		for end < len(keep) && keep[end] {
			end++
		}
		for _, literal := range first.literals {
			markLines(literal, lines, offsets[start:end+1], f.hasLiteral[start:end])
		}
		start = end
	}
	others := f.requirement[1:]
	for index, hasLiteral := range f.hasLiteral {
		if !hasLiteral && len(first.sets) > 0 && keep[index] {
			hasLiteral = first.matchSets(lines[offsets[index]:offsets[index+1]])
		}
		keep[index] = hasLiteral && others.Match(lines[offsets[index]:offsets[index+1]])
	}
}

// markLines sets marks[i] if line i contains the non-empty literal.
func markLines(literal *Literal, lines []byte, offsets []uint32, marks []bool) {
	lines = lines[:offsets[len(marks)]]
	for line := 0; line < len(marks); line++ {
		index := literal.Index(lines[offsets[line]:])
		if index < 0 {
			return
		}
		position := int(offsets[line]) + index
		for int(offsets[line+1]) <= position {
			line++
		}
		// If the first occurrence that starts in a line runs past its end, so does every later one.
		if position+len(literal.text) <= int(offsets[line+1]) {
			marks[line] = true
		}
	}
}
