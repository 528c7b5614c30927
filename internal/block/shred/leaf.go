package shred

import "math/bits"

// leafValues is what a type of leaf tells a search about its strings.
type leafValues interface {
	appendValue(r *Reader, dst []byte, index uint32) []byte
	// summarizeValues uses only the directory. allowed has at least the states whose last byte is in a string.
	// mayContain is false only if no string contains the literal.
	summarizeValues(s *search) (allowed states, mayContain bool)
	// isCheap reports whether packCandidates usually takes less time than another pass over the marked paths.
	isCheap(s *search, isInside bool) bool
	// packCandidates returns a packed list of the strings, or false if it cannot. If isInside is true, it may replace
	// strings that do not contain the literal with empty ones, or omit them at the end.
	packCandidates(s *search, isInside bool) (packed []byte, ok bool)
}

// leaf implements searcher for the nodes without children.
type leaf struct {
	values                      leafValues
	count, minLength, maxLength int

	// allowed is the result of summarizeValues.
	allowed states
	// starts and ends bound the states after a string: of matches that start in it, and of those that started earlier.
	starts, ends states
	// candidates is the result of findCandidates. It is nil until the leaf is refined.
	candidates []byte
}

// writeLengthRange writes and returns the least and the greatest length of values.
func (e *Encoder) writeLengthRange(values []span) (minLength, maxLength int) {
	if len(values) > 0 {
		minLength = values[0].getLength()
	}
	for _, value := range values {
		minLength = min(minLength, value.getLength())
		maxLength = max(maxLength, value.getLength())
	}
	e.writeCount(maxLength)
	e.writeCount(minLength)
	return minLength, maxLength
}

func (r *Reader) parseLengthRange(values leafValues, count, limit int) leaf {
	maxLength := r.readCount(limit)
	return leaf{values: values, count: count, minLength: r.readCount(maxLength), maxLength: maxLength}
}

func (l *leaf) findStarts(s *search) states {
	if s.isRepeated {
		return l.starts
	}
	var mayContain bool
	l.allowed, mayContain = l.values.summarizeValues(s)
	maxPrefixBytes := min(bits.TrailingZeros64(^uint64(l.allowed>>1)), l.maxLength)
	l.starts = (1<<maxPrefixBytes - 1) << 1
	if !mayContain {
		l.starts &^= s.complete
	}
	l.ends = s.all
	l.candidates = nil
	return l.starts
}

func (l *leaf) advanceStates(s *search, current states) (after states) {
	for length := 0; current != 0 && length <= l.maxLength; length++ {
		if length >= l.minLength {
			after |= current
		}
		after |= current & s.complete
		current = current << 1 & l.allowed
	}
	return after & l.ends
}

// markPaths reads the strings, once, and narrows starts and ends to the useful states that they produce.
func (l *leaf) markPaths(s *search, before, useful states) {
	l.starts &= useful
	l.ends &= useful
	if l.candidates != nil {
		return
	}
	s.isFinal = false
	isInside := l.starts&^s.complete == 0 && l.advanceStates(s, before) == 0
	if !s.isRepeated && !l.values.isCheap(s, isInside) {
		return
	}
	packed, ok := l.values.packCandidates(s, isInside)
	if !ok {
		l.candidates = s.candidates.allocate(l.count)
		fillOnes(l.candidates)
		return
	}
	l.refineStates(s, packed, before, isInside)
}

func (l *leaf) refineStates(s *search, packed []byte, before states, isInside bool) {
	nextMatch := len(packed)
	if l.starts&s.complete != 0 {
		nextMatch = s.findLiteral(packed, 0)
	}
	if isInside && nextMatch == len(packed) {
		l.starts = 0 // The leaf is on no further path.
		l.ends = 0
		return
	}
	l.candidates = s.candidates.allocateZeroed(l.count)
	var allStarts, allEnds states
	for index, start, end := 0, 0, 0; index < l.count && end < len(packed); index++ {
		if start, end = cutPrefixed(packed, end); end == 0 {
			s.reader.failf("string %d of a text of %d bytes is truncated", index, len(packed))
			break
		}
		var starts, ends states
		if !isInside {
			starts = s.matchSuffixes(packed[start:end], l.starts)
			ends = s.advanceOverText(before, packed[start:end]) & l.ends
		}
		if nextMatch < end {
			starts |= s.complete
			nextMatch = s.findLiteral(packed, end)
		}
		if starts|ends != 0 {
			l.candidates[index] = 1
			allStarts |= starts
			allEnds |= ends
		}
	}
	l.starts = allStarts
	l.ends = allEnds
}

// findLiteral returns the offset of the first occurrence of the literal in text from start on, or the length of text.
func (s *search) findLiteral(text []byte, start int) int {
	if offset := s.literal.Index(text[start:]); offset >= 0 {
		return start + offset
	}
	return len(text)
}

func (l *leaf) findCandidates(*search) []byte { return l.candidates }

func (l *leaf) matchValue(s *search, index uint32, before states) states {
	if l.candidates[index] == 0 {
		return 0
	}
	s.buffer = l.values.appendValue(s.reader, s.buffer[:0], index)
	if l.starts&s.complete != 0 && s.literal.Match(s.buffer) {
		return s.complete
	}
	return s.advanceOverText(before, s.buffer) | s.matchSuffixes(s.buffer, l.starts)
}
