package lexer

// MaxArrayDepth bounds the nesting of the containers in a value of KindArray.
const MaxArrayDepth = 32

// appendJSONValue appends the value after a colon if it is an array or a scalar, and returns its end.
func (t *Text) appendJSONValue(slots []Slot, start, end int) ([]Slot, int) {
	start = t.skipSpace(start)
	if start == end || t.Data[start] == '"' {
		return slots, start
	}
	if t.Data[start] == '[' {
		if arrayEnd := t.skipArray(start, end); arrayEnd > start {
			return appendSlot(slots, start, arrayEnd, KindArray), arrayEnd
		}
		arrayEnd := t.skipBrackets(start, end)
		return appendSlot(slots, start, arrayEnd, KindAny), arrayEnd
	}
	if scalarEnd := t.skipScalar(start, end); scalarEnd > start {
		return appendSlot(slots, start, scalarEnd, KindScalar), scalarEnd
	}
	return slots, start
}

// skipScalar returns the end of the value of KindScalar at start, or start.
func (t *Text) skipScalar(start, end int) int {
	position, keyword := start, ""
	switch t.Data[start] {
	case 't':
		keyword = "true"
	case 'f':
		keyword = "false"
	case 'n':
		keyword = "null"
	case '-':
		position++
	}
	if keywordEnd := start + len(keyword); keyword != "" && keywordEnd <= end && string(t.Data[start:keywordEnd]) == keyword {
		return keywordEnd
	}
	integerEnd := t.bitmaps[setDigit].skipMembers(position, end)
	if integerEnd <= position || t.Data[position] == '0' && integerEnd > position+1 {
		return start
	}
	if t.Data[integerEnd] == '.' {
		if fractionEnd := t.bitmaps[setDigit].skipMembers(integerEnd+1, end); fractionEnd > integerEnd+1 {
			return fractionEnd
		}
	}
	return integerEnd
}

// skipArrayPortable returns the end of the value of KindArray at start, or start. It knows only the usual spelling of JSON:
// strings, values of KindScalar, and at most one space after a comma or a colon.
func (t *Text) skipArrayPortable(start, end int) int {
	const closerDistance = ']' - '[' // and '}' - '{'
	var closers [MaxArrayDepth + 1]byte
	data, depth := t.Data, 0
	for position := start; position < end; {
		if closers[depth] == '}' {
			position = t.skipKey(position, end)
		}
		switch first := data[position]; {
		case first == '"':
			position = t.findClosingQuote(position+1, end) + 1
		case (first == '[' || first == '{') && depth < MaxArrayDepth:
			depth++
			closers[depth] = first + closerDistance
			position++
			if data[position] != closers[depth] {
				continue
			}
		default:
			scalarEnd := t.skipScalar(position, end)
			if scalarEnd == position {
				return start
			}
			position = scalarEnd
		}
		for ; position < end && data[position] == closers[depth]; position++ {
			if depth--; depth == 0 {
				return position + 1
			}
		}
		if data[position] != ',' {
			return start
		}
		position = t.skipSpace(position + 1)
	}
	return start
}

// skipKey returns the position of the value after the key at position, or at least end.
func (t *Text) skipKey(position, end int) int {
	closingQuote := t.findClosingQuote(position+1, end)
	if t.Data[position] != '"' || t.Data[closingQuote+1] != ':' {
		return end
	}
	return t.skipSpace(closingQuote + 2)
}

func (t *Text) skipSpace(position int) int {
	if t.Data[position] == ' ' {
		return position + 1
	}
	return position
}
