package lexer

// Kind is the syntax of the value of a Slot.
type Kind uint8

// The kinds of SplitFields have the numbers and the guarantees of the classes of package shred.
const (
	KindAny Kind = iota + 1
	KindQuoted
	KindScalar
	KindBare
	KindProse
	KindArray

	KindAddress // digits and at least two dots
	KindLetters
	KindWord
	KindNumber // 1 to MaxDigits digits
	// Values of the following kinds are alike only if their lengths are equal.
	KindClock // HH:MM:SS, optionally with a dot or a comma and 1 to 9 digits
	KindHex   // an even number of hexadecimal digits, from MinHexDigits to MaxHexDigits
	KindUUID
)

// Span is a range of a buffer.
type Span struct{ Start, Length uint32 }

// GetEnd returns the position after s.
func (s Span) GetEnd() uint32 { return s.Start + s.Length }

// Slot is the range of a Text that holds one value. The bytes between slots are literals.
type Slot struct {
	Start, End uint32
	Kind       Kind
}

// GetSpan returns the range of s.
func (s Slot) GetSpan() Span { return Span{s.Start, s.End - s.Start} }

// GetType returns a number that is equal for slots whose values can share a typed column.
func (s Slot) GetType() uint64 {
	if s.Kind >= KindClock {
		return uint64(s.Kind) | uint64(s.End-s.Start)<<4
	}
	return uint64(s.Kind)
}

// MaxSlots bounds the slots of one range, give or take two. The last one holds the remainder.
const MaxSlots = 1024

// maxKeyBytes is the length above which a text is a value, even if it precedes a colon or an equals sign.
const maxKeyBytes = 128

func appendSlot(slots []Slot, start, end int, kind Kind) []Slot {
	return append(slots, Slot{uint32(start), uint32(end), kind})
}

// SplitFields appends the values of the line from start to end: strings, the values after `"key":` and `key=`, the prose
// between those, and everything from the first line break on. Keys and punctuation are left as literals.
func (t *Text) SplitFields(slots []Slot, start, end int) []Slot {
	data, limit := t.Data, len(slots)+MaxSlots
	for position := start; ; {
		mark := t.bitmaps[setFieldMark].findMember(position, end)
		if mark == end {
			return t.appendProse(slots, position, end)
		}
		if data[mark] == '=' && len(slots) < limit {
			if keyStart := findKeyStart(data, position, mark); keyStart > position+1 || data[position] != ' ' {
				slots = t.appendProse(slots, position, keyStart)
			}
			slots, position = t.appendBareValue(slots, mark+1, end)
			continue
		}
		if t.bitmaps[setSeparator].skipMembers(position, mark) < mark {
			slots = t.appendProse(slots, position, mark)
		}
		closingQuote := end
		if data[mark] == '"' && len(slots) < limit {
			closingQuote = t.findClosingQuote(mark+1, end)
		}
		switch {
		case closingQuote == end:
			return appendSlot(slots, mark, end, KindAny)
		case data[closingQuote+1] == ':' && closingQuote+2 < end && closingQuote-mark <= maxKeyBytes:
			slots, position = t.appendJSONValue(slots, closingQuote+2, end)
		default:
			slots = appendSlot(slots, mark+1, closingQuote, KindQuoted)
			position = closingQuote + 1
		}
	}
}

var isKeyByte = func() (table [256]bool) {
	for character, sets := range setsByByte {
		table[character] = sets&(1<<setSeparator) == 0 || character == '_' || character == '.' || character == '-'
	}
	return table
}()

// FindLastKey returns the last unquoted key in text that ends with a letter or a digit. It is empty if there is none.
func FindLastKey(text []byte) []byte {
	for end := len(text); end > 0; end-- {
		if !isSeparator(text[end-1]) && (end == len(text) || !isKeyByte[text[end]]) {
			return text[findKeyStart(text, 0, end):end]
		}
	}
	return nil
}

// findKeyStart returns the start of the letters, digits, dots, dashes and underscores that precede end, or start.
func findKeyStart(data []byte, start, end int) int {
	start = max(start, end-maxKeyBytes)
	key := data[start:end]
	index := len(key) - 1
	for index >= 0 && isKeyByte[key[index]] {
		index--
	}
	return start + index + 1
}

// isSeparator reports whether character is neither a letter nor a digit, and is ASCII.
func isSeparator(character byte) bool { return setsByByte[character]&(1<<setSeparator) != 0 }

// appendProse appends a range without a space at each end, unless it has only separators.
func (t *Text) appendProse(slots []Slot, start, end int) []Slot {
	if t.bitmaps[setSeparator].skipMembers(start, end) == end {
		return slots
	}
	if t.Data[start] == ' ' {
		start++
	}
	if t.Data[end-1] == ' ' {
		end--
	}
	return appendSlot(slots, start, end, KindProse)
}

// findClosingQuote returns the position of the first unescaped double quote from position on, or end.
func (t *Text) findClosingQuote(position, end int) int {
	for {
		position = t.bitmaps[setQuote].findMember(position, end)
		if position == end || t.Data[position] == '"' {
			return position
		}
		position += 2
	}
}

// skipBrackets returns the position after the bracket that closes the one at position, or end.
func (t *Text) skipBrackets(position, end int) int {
	for depth := 0; position < end; position = t.bitmaps[setBracket].findMember(position+1, end) {
		depth += '\\' - int(t.Data[position]) // The backslash lies between the two brackets.
		if depth == 0 {
			return position + 1
		}
	}
	return end
}

// appendBareValue appends the value after an equals sign unless it is a string, and returns its end.
func (t *Text) appendBareValue(slots []Slot, start, end int) ([]Slot, int) {
	kind, valueEnd := t.classifyBareValue(start, end)
	if valueEnd == start {
		return slots, start
	}
	return appendSlot(slots, start, valueEnd, kind), valueEnd
}

// classifyBareValue returns the kind and the end of the unquoted value at start, which may be empty.
func (t *Text) classifyBareValue(start, end int) (Kind, int) {
	valueEnd := t.bitmaps[setBareEnd].findMember(start, end)
	if valueEnd > start && t.Data[start] == '[' {
		if listEnd := t.skipBrackets(start, end); listEnd > valueEnd {
			return KindAny, listEnd
		}
	}
	return KindBare, valueEnd
}
