package lexer

import (
	"cmp"
	"slices"
)

// operation is how a step finds the end of its value.
type operation uint8

// The assembly relies on the order of the operations up to operationEnd.
const (
	operationNumber operation = iota
	operationWord
	operationQuoted
	operationBare
	operationScalar
	operationLiteral // no value: the next step continues the literal
	operationEnd     // no value: the span ends, and has the pattern with the ID argument
	operationLetters
	operationAddress
	operationClock // argument is the length
	operationHex   // argument is the length
	operationUUID
	operationProse // argument is the distance from the end to the next field mark
	operationArray
	operationBrackets
	operationRest // all remaining bytes; the first is argument, unless that is 0
)

var operationsByKind = [...]operation{KindAny: operationRest, KindQuoted: operationQuoted, KindScalar: operationScalar,
	KindBare: operationBare, KindProse: operationProse, KindArray: operationArray, KindAddress: operationAddress,
	KindWord: operationWord, KindLetters: operationLetters, KindNumber: operationNumber, KindClock: operationClock,
	KindHex: operationHex, KindUUID: operationUUID}

const (
	stepLiteralBytes = 32
	maxSteps         = 1 << 15
	// A span may fail at minFailures steps and one more for each byte, which takes about as long as splitting it. maxFailures
	// bounds that, and the children of a step.
	minFailures = 24
	maxFailures = 256
)

// condition is a literal, and the value that follows it.
type condition struct {
	literal [stepLiteralBytes]byte
	// literalMask has one bit for each of the literalLength bytes.
	literalMask, argument uint32
	// variableIndex is the number of values that precede this one in the pattern.
	variableIndex uint16
	literalLength uint8
	operation     operation
}

// step is a node of the trie of patterns. Its links are indexes of Matcher.steps, where 0 is the root or no step.
type step struct {
	condition
	firstChild, nextSibling, parent uint32
	// position is where the current span last entered the step, and hitCount how often its condition has held.
	position, hitCount uint32
}

// Pattern identifies a pattern for RemovePattern. The zero value is no pattern.
type Pattern uint32

// AddPattern adds the pattern of the spans that equal example, in data, except for the values of variables. It returns 0
// if m is full.
func (m *Matcher) AddPattern(data []byte, example Span, variables []Slot, id uint32) Pattern {
	if len(m.steps)+len(variables)+int(example.Length)/stepLiteralBytes >= maxSteps {
		return 0
	}
	m.maxVariables = max(m.maxVariables, len(variables))
	parent, position, end := uint32(0), example.Start, example.GetEnd()
	for index := 0; ; {
		next, literalEnd := condition{operation: operationEnd, argument: id, variableIndex: uint16(index)}, end
		if index < len(variables) {
			literalEnd = variables[index].Start
		}
		next.literalLength = uint8(copy(next.literal[:], data[position:literalEnd]))
		next.literalMask = 1<<next.literalLength - 1
		switch position += uint32(next.literalLength); {
		case position < literalEnd:
			next.operation, next.argument = operationLiteral, 0
		case index < len(variables):
			next.operation, next.argument = selectOperation(data[:end], variables[index])
			position = variables[index].End
			index++
		}
		if parent = m.addStep(parent, &next); parent == 0 || next.operation == operationEnd {
			return Pattern(parent)
		}
	}
}

// selectOperation returns the operation for values like slot, in a span that ends with data.
func selectOperation(data []byte, slot Slot) (selected operation, argument uint32) {
	switch selected = operationsByKind[slot.Kind]; {
	case selected == operationClock || selected == operationHex:
		argument = slot.End - slot.Start
	case selected == operationProse:
		for int(slot.End+argument) < len(data) && setsByByte[data[slot.End+argument]]&(1<<setFieldMark) == 0 {
			argument++
		}
	case selected != operationRest || slot.Start == slot.End:
	case data[slot.Start] == '[':
		selected = operationBrackets
	case data[slot.Start] == '\n' || data[slot.Start] == '"':
		argument = uint32(data[slot.Start])
	}
	return selected, argument
}

// addStep returns the child of parent with the condition next, which it adds if necessary, or 0 if parent is full.
func (m *Matcher) addStep(parent uint32, next *condition) uint32 {
	link := &m.steps[parent].firstChild
	for range maxFailures {
		if *link == 0 {
			*link = uint32(len(m.steps))
			m.steps = append(m.steps, step{condition: *next, parent: parent})
			return uint32(len(m.steps) - 1)
		}
		child := &m.steps[*link]
		if child.literalMask == next.literalMask && child.condition == *next {
			return *link
		}
		link = &child.nextSibling
	}
	return 0
}

// RemovePattern removes a result of AddPattern.
func (m *Matcher) RemovePattern(pattern Pattern) {
	for index := uint32(pattern); index != 0 && m.steps[index].firstChild == 0; index = m.steps[index].parent {
		link := &m.steps[m.steps[index].parent].firstChild
		for *link != index {
			link = &m.steps[*link].nextSibling
		}
		*link = m.steps[index].nextSibling
	}
}

// SortSteps lets m try first the steps that have matched most often.
func (m *Matcher) SortSteps() {
	var buffer [maxFailures]uint32
	for parent := range m.steps {
		link, children := &m.steps[parent].firstChild, buffer[:0]
		for child := *link; child != 0; child = m.steps[child].nextSibling {
			children = append(children, child)
		}
		if len(children) < 2 {
			continue
		}
		slices.SortStableFunc(children, func(x, y uint32) int { return cmp.Compare(m.steps[y].hitCount, m.steps[x].hitCount) })
		for _, child := range children {
			*link = child
			link = &m.steps[child].nextSibling
		}
		*link = 0
	}
}
