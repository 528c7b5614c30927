package lexer

import "slices"

// Match is the pattern of a span. Its values are in Matcher.Values, from FirstValue on.
type Match struct{ ID, FirstValue uint32 }

// Matcher splits the spans that are like earlier ones, several times faster than the Split methods of Text do.
//
// A pattern is a sequence of steps, each with a literal and the kind of the value after it. The patterns form a trie,
// which is searched depth first. A match thus finds the pattern, verifies all constant bytes and locates the values in
// one pass. The values have the syntax of their kinds, but a Split method might have divided the span differently.
type Matcher struct {
	// Matches and Values hold the results since Reset. The caller may append its own.
	Matches []Match
	Values  []Span

	steps        []step
	maxVariables int

	// The following fields are the state of MatchSpans. spans holds the current span and the later ones.
	text  *Text
	spans []Span
	// origin is the position of the text in the buffer that spans and Values refer to.
	origin uint32
	// stepIndex is the current step, or 0 before a span. position and end are relative to the text.
	stepIndex, position, end int
	// failureBudget is the number of further steps that may fail for the current span.
	failureBudget int
}

// Reset removes all patterns and results. It must precede the first use.
func (m *Matcher) Reset() {
	*m = Matcher{Matches: m.Matches[:0], Values: m.Values[:0], steps: append(m.steps[:0], step{})}
}

// MatchSpans appends a result for each of spans up to the first that has no pattern, and returns their number.
func (t *Text) MatchSpans(m *Matcher, spans []Span) int { return m.matchSpans(t, 0, spans) }

func (m *Matcher) matchSpans(text *Text, origin int, spans []Span) int {
	if m.steps[0].firstChild == 0 {
		return 0
	}
	m.Matches = slices.Grow(m.Matches, len(spans))
	m.Values = slices.Grow(m.Values, len(spans)*m.maxVariables)
	m.text = text
	m.spans = spans
	m.origin = uint32(origin)
	m.stepIndex = 0
	for valueEnd := 0; runSteps(m, valueEnd); {
		valueEnd = text.skipValue(&m.steps[m.stepIndex].condition, m.position, m.end)
	}
	return len(spans) - len(m.spans)
}

// noValue is the result of skipValue if there is no value.
const noValue = -1

// runStepsPortable continues the search until it needs the end of the value of the current step, and then returns true.
// valueEnd is the answer to the previous such request. It returns false after the last span, or at one without a pattern.
func runStepsPortable(m *Matcher, valueEnd int) bool {
	for {
		switch current := &m.steps[m.stepIndex]; {
		case m.stepIndex == 0 && len(m.spans) == 0:
			return false
		case m.stepIndex == 0:
			m.position = int(m.spans[0].Start - m.origin)
			m.end = m.position + int(m.spans[0].Length)
			m.failureBudget = min(minFailures+int(m.spans[0].Length), maxFailures)
			m.stepIndex = int(current.firstChild)
		case valueEnd == noValue:
			if !m.backtrack() {
				return false
			}
		case current.operation == operationEnd:
			m.Matches = append(m.Matches, Match{current.argument, uint32(len(m.Values))})
			m.Values = m.Values[:len(m.Values)+int(current.variableIndex)]
			m.spans = m.spans[1:]
			m.stepIndex = 0
			continue
		default:
			m.completeStep(current, valueEnd)
		}
		if m.matchLiteral() {
			return true
		}
		valueEnd = noValue
	}
}

func (m *Matcher) completeStep(current *step, valueEnd int) {
	if current.operation != operationLiteral {
		m.Values[len(m.Values):cap(m.Values)][current.variableIndex] = Span{uint32(m.position) + m.origin, uint32(valueEnd - m.position)}
	}
	current.hitCount++
	m.position = valueEnd
	m.stepIndex = int(current.firstChild)
}

// matchLiteral enters the current step, and reports whether the span continues with its literal.
func (m *Matcher) matchLiteral() bool {
	current := &m.steps[m.stepIndex]
	current.position = uint32(m.position)
	m.position += int(current.literalLength)
	return m.position <= m.end && string(m.text.Data[current.position:m.position]) == string(current.literal[:current.literalLength])
}

// backtrack moves to the next sibling of the current step or of an ancestor, and reports whether there is one.
func (m *Matcher) backtrack() bool {
	m.failureBudget--
	for m.stepIndex != 0 && m.failureBudget > 0 {
		current := &m.steps[m.stepIndex]
		if current.nextSibling != 0 {
			m.stepIndex = int(current.nextSibling)
			m.position = int(current.position)
			return true
		}
		m.stepIndex = int(current.parent)
	}
	return false
}

// skipValue returns the end of the value of expected that is at start, or noValue.
func (t *Text) skipValue(expected *condition, start, end int) int {
	valueEnd, isValid := start+int(expected.argument), true
	switch expected.operation {
	case operationLiteral:
	case operationEnd:
		valueEnd, isValid = end, start == end
	case operationRest:
		valueEnd, isValid = end, expected.argument == 0 || start < end && uint32(t.Data[start]) == expected.argument
	case operationQuoted:
		valueEnd = t.findClosingQuote(start, end)
		isValid = valueEnd < end
	case operationClock:
		isValid = t.SkipClock(start, end) == valueEnd
	case operationHex:
		isValid = t.bitmaps[setHexDigit].skipMembers(start, end) == valueEnd && !t.IsNumber(start, valueEnd)
	case operationUUID:
		valueEnd = start + UUIDBytes
		isValid = valueEnd <= end && t.IsUUID(start, valueEnd)
	default:
		valueEnd = t.skipRun(expected, start, end)
		isValid = valueEnd > start
	}
	if !isValid {
		return noValue
	}
	return valueEnd
}

// skipRun is skipValue for the values of any positive length. It returns at most start if there is none.
func (t *Text) skipRun(expected *condition, start, end int) (valueEnd int) {
	isValid := true
	switch expected.operation {
	case operationNumber:
		valueEnd = t.bitmaps[setDigit].skipMembers(start, end)
		isValid = valueEnd-start <= MaxDigits
	case operationWord:
		valueEnd = t.bitmaps[setSeparator].findMember(start, end)
		isValid = t.bitmaps[setDigit].skipMembers(start, end) < valueEnd && !t.IsHex(start, valueEnd)
	case operationLetters:
		valueEnd = t.skipLetters(start, end)
	case operationAddress:
		var kind Kind
		kind, valueEnd = t.classifyDottedNumber(t.bitmaps[setDigit].skipMembers(start, end), end)
		isValid = kind == KindAddress && t.Data[start] != '.'
	case operationBare:
		var kind Kind
		kind, valueEnd = t.classifyBareValue(start, end)
		isValid = kind == KindBare
	case operationScalar:
		valueEnd = t.skipScalar(start, end)
	case operationProse:
		valueEnd = t.bitmaps[setFieldMark].findMember(start, end) - int(expected.argument)
	case operationArray:
		if t.Data[start] == '[' {
			valueEnd = t.skipArray(start, end)
		}
	default:
		if t.Data[start] == '[' && t.skipArray(start, end) == start {
			valueEnd = t.skipBrackets(start, end)
		}
	}
	if !isValid {
		return start
	}
	return valueEnd
}
