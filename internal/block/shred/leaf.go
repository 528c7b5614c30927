package shred

import "math/bits"

// The rounds of a search, by what a leaf must do to probe its strings.
const (
	roundScan = iota
	roundDecompress
	roundFormat
)

// leafValues is what a type of leaf tells a search about its strings.
type leafValues interface {
	// appendValue appends the string with index, which is part of the row r.row.
	appendValue(r *Reader, dst []byte, index uint32) []byte
	// summarizeValues uses only the directory. allowed has at least the states whose last byte is in a string.
	// mayContain is false only if no string contains the literal.
	summarizeValues(s *search) (allowed states, mayContain bool)
	// getProbeRound returns the first round of a search in which probeValues is worth its time.
	getProbeRound(isInside bool) int
	// probeValues passes p at least the strings that it would find useful.
	probeValues(p *probe)
}

// leaf implements searcher for the nodes without children.
type leaf struct {
	values                      leafValues
	count, minLength, maxLength int

	// allowed is the result of summarizeValues.
	allowed states
	// continued has at least the states that the first byte of a string does not end. summarizeValues may narrow it.
	continued states
	// starts and ends bound the states after a string: of matches that start in it, and of those that started earlier.
	starts, ends states
	// candidates is the result of findCandidates. It is nil until a useful string is found; a leaf without one is
	// on no further path.
	candidates []byte
}

func (e *Encoder) writeLengthRange(minLength, maxLength uint32) {
	e.writeCount(int(maxLength))
	e.writeCount(int(minLength))
}

func (r *Reader) parseLengthRange(values leafValues, count, limit int) leaf {
	maxLength := r.readCount(limit)
	return leaf{values: values, count: count, minLength: r.readCount(maxLength), maxLength: maxLength}
}

func (l *leaf) findStarts(s *search) states {
	if s.round > 0 {
		return l.starts
	}
	var mayContain bool
	l.continued = s.all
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
	if l.minLength == 0 {
		after = current
	}
	current = current & l.continued << 1 & l.allowed
	for length := 1; current != 0 && length <= l.maxLength; length++ {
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
	if s.round >= l.values.getProbeRound(isInside) {
		s.reader.addWork(valueWork * l.count)
		s.probe = probe{search: s, leaf: l, before: before, isInside: isInside}
		l.values.probeValues(&s.probe)
		l.starts = s.probe.starts
		l.ends = s.probe.ends
	}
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
