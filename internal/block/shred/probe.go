package shred

// probe collects what the strings of a leaf do in a search.
type probe struct {
	*search
	leaf   *leaf
	before states
	// isInside means that only a string that contains the whole literal is useful.
	isInside bool
	// starts and ends are the new values of those of leaf.
	starts, ends states
}

// addValue records the string with index, and reports whether it is useful.
func (p *probe) addValue(index int, value []byte, mayContain bool) bool {
	starts := p.matchSuffixes(value, p.leaf.starts)
	if mayContain {
		starts |= p.leaf.starts & p.complete
	}
	ends := p.advanceOverText(p.before, value) & p.leaf.ends
	if starts|ends == 0 {
		return false
	}
	p.addStates(starts, ends)
	p.leaf.candidates[index] = 1
	return true
}

func (p *probe) addStates(starts, ends states) {
	if p.leaf.candidates == nil {
		p.leaf.candidates = p.candidates.AllocateZeroed(p.leaf.count)
	}
	p.starts |= starts
	p.ends |= ends
}

// addUnknownValues records that any string may be useful.
func (p *probe) addUnknownValues() {
	p.addStates(p.leaf.starts, p.leaf.ends)
	fillOnes(p.leaf.candidates)
}

// addPacked records all strings of the leaf. It searches their packed list for the literal as one text.
func (p *probe) addPacked(packed []byte) {
	nextMatch := len(packed)
	if p.leaf.starts&p.complete != 0 {
		nextMatch = p.findLiteral(packed, 0)
	}
	for index, start, end := 0, 0, 0; index < p.leaf.count && (!p.isInside || nextMatch < len(packed)); index++ {
		if start, end = cutPrefixed(packed, end); end == 0 {
			p.reader.failf("string %d of a text of %d bytes is truncated", index, len(packed))
			return
		}
		if nextMatch < end {
			p.addValue(index, packed[start:end], true)
			nextMatch = p.findLiteral(packed, end)
		} else if !p.isInside {
			p.addValue(index, packed[start:end], false)
		}
	}
}

// findLiteral returns the offset of the first occurrence of the literal in text from start on, or the length of text.
func (p *probe) findLiteral(text []byte, start int) int {
	if offset := p.literal.Index(text[start:]); offset >= 0 {
		return start + offset
	}
	return len(text)
}
