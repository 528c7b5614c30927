package lexer

// The lengths of typed values.
const (
	MaxDigits    = 19
	MinHexDigits = 8
	MaxHexDigits = 64
	UUIDBytes    = 36
	// ClockBytes is the length of a clock without a fraction.
	ClockBytes        = len("15:04:05")
	MaxFractionDigits = 9
)

// SplitWords appends each run of letters and digits from start to end, except for the keys of JSON. A clock, a UUID
// and an IPv4 address are one slot each.
func (t *Text) SplitWords(slots []Slot, start, end int) []Slot {
	data, separators, digits := t.Data, t.bitmaps[setSeparator], t.bitmaps[setDigit]
	limit := len(slots) + MaxSlots
	for position := separators.skipMembers(start, end); position < end; {
		if len(slots) >= limit {
			return appendSlot(slots, position, end, KindAny)
		}
		wordEnd := separators.findMember(position, end)
		kind := KindWord
		if digits.skipMembers(position, end) == wordEnd {
			kind = KindNumber
		}
		if next := data[wordEnd]; next == '"' && data[wordEnd+1] == ':' && kind == KindWord {
			position = separators.skipMembers(wordEnd, end)
			continue
		} else if length := wordEnd - position; length >= MinHexDigits {
			kind, wordEnd = t.classifyLongWord(kind, position, wordEnd, end)
		} else if next == ':' && (length == 2 || length == len("02T15") && data[position+2] == 'T') {
			if clockEnd := t.SkipClock(wordEnd-2, end); clockEnd > wordEnd {
				if length > 2 && t.IsNumber(position, position+2) {
					slots = appendSlot(slots, position, position+2, KindNumber)
				}
				position = wordEnd - 2
				kind = KindClock
				wordEnd = clockEnd
			}
		} else if next == '.' && kind == KindNumber {
			kind, wordEnd = t.classifyDottedNumber(wordEnd, end)
		}
		slots = appendSlot(slots, position, wordEnd, kind)
		position = separators.skipMembers(wordEnd, end)
	}
	return slots
}

// classifyLongWord returns the kind and the end of the value that starts with a word of at least MinHexDigits.
func (t *Text) classifyLongWord(kind Kind, start, wordEnd, end int) (Kind, int) {
	switch {
	case t.bitmaps[setHexDigit].skipMembers(start, wordEnd) < wordEnd:
		return KindWord, wordEnd
	case start+UUIDBytes <= end && t.IsUUID(start, start+UUIDBytes):
		return KindUUID, start + UUIDBytes
	case kind == KindNumber && wordEnd-start <= MaxDigits:
		return KindNumber, wordEnd
	case t.IsHex(start, wordEnd):
		return KindHex, wordEnd
	}
	return KindWord, wordEnd
}

// classifyDottedNumber returns the kind and the end of the value whose first number ends with a dot at numberEnd.
func (t *Text) classifyDottedNumber(numberEnd, end int) (Kind, int) {
	position, dotCount := numberEnd, 0
	for ; position+1 < end && t.Data[position] == '.' && t.Data[position+1]-'0' <= 9; dotCount++ {
		position = t.bitmaps[setDigit].skipMembers(position+1, end)
	}
	if dotCount < 2 {
		return KindNumber, numberEnd
	}
	return KindAddress, position
}

// SplitDigits appends each run of digits and each run of letters from start to end.
func (t *Text) SplitDigits(slots []Slot, start, end int) []Slot {
	separators, digits := t.bitmaps[setSeparator], t.bitmaps[setDigit]
	if end-start > MaxSlots {
		return appendSlot(slots, start, end, KindAny)
	}
	for position := separators.skipMembers(start, end); position < end; {
		kind, runEnd := KindNumber, digits.skipMembers(position, min(end, position+MaxDigits))
		if runEnd == position {
			kind = KindWord
			runEnd = separators.findMember(position, digits.findMember(position, end))
		}
		slots = appendSlot(slots, position, runEnd, kind)
		position = separators.skipMembers(runEnd, end)
	}
	return slots
}

// IsNumber reports whether the range from start to end has KindNumber.
func (t *Text) IsNumber(start, end int) bool {
	return uint(end-start-1) < MaxDigits && t.bitmaps[setDigit].skipMembers(start, end) == end
}

// IsHex reports whether the range from start to end has KindHex.
func (t *Text) IsHex(start, end int) bool {
	length := end - start
	return length >= MinHexDigits && length <= MaxHexDigits && length%2 == 0 && t.bitmaps[setHexDigit].skipMembers(start, end) == end
}

// IsUUID reports whether the range from start to end has KindUUID.
func (t *Text) IsUUID(start, end int) bool {
	const all, dashes = 1<<UUIDBytes - 1, 1<<8 | 1<<13 | 1<<18 | 1<<23
	text := t.Data[start:end]
	return len(text) == UUIDBytes && text[8] == '-' && text[13] == '-' && text[18] == '-' && text[23] == '-' &&
		t.bitmaps[setHexDigit].loadWindow(start)&all == all^dashes
}

// SkipClock returns the end of the value of KindClock at start, or start.
func (t *Text) SkipClock(start, end int) int {
	const digitPositions = 0b11011011
	clockEnd := start + ClockBytes
	text := t.Data[start : clockEnd+1]
	if clockEnd > end || byte(t.bitmaps[setDigit].loadWindow(start)) != digitPositions ||
		text[2] != ':' || text[5] != ':' || text[3] > '5' || text[6] > '5' {
		return start
	}
	if text[ClockBytes] == '.' || text[ClockBytes] == ',' {
		fractionEnd := t.bitmaps[setDigit].skipMembers(clockEnd+1, end)
		if digitCount := fractionEnd - clockEnd - 1; digitCount > 0 && digitCount <= MaxFractionDigits {
			return fractionEnd
		}
	}
	return clockEnd
}
