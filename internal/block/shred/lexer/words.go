package lexer

import "math/bits"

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
	data, limit := t.Data, len(slots)+MaxSlots-windowBits
	for position := start; position < end; {
		if len(slots) >= limit {
			return appendSlot(slots, position, end, KindAny)
		}
		base, length := position, min(end-position, windowBits)
		position += length
		words := ^t.bitmaps[setSeparator].loadWindow(base) & (1<<(length&63) - 1)
		starts, ends := words&^(words<<1), words<<1&^words
		// The sum has a carry after each word with a letter.
		hasLetter := words + words&^t.bitmaps[setDigit].loadWindow(base)
		for ; starts != 0; starts, ends = starts&(starts-1), ends&(ends-1) {
			endOffset := bits.TrailingZeros64(ends | 1<<63)
			wordStart, wordEnd := base+bits.TrailingZeros64(starts), base+endOffset
			kind := KindNumber - Kind(hasLetter>>(endOffset&63)&1)
			if wordEnd-wordStart >= MinHexDigits || endOffset == windowBits || continuedKinds[data[wordEnd]]>>(kind&15)&1 != 0 {
				var valueEnd int
				if slots, valueEnd = t.appendWord(slots, wordStart, wordEnd, end, kind); valueEnd != wordEnd {
					position = valueEnd
					break
				}
				continue
			}
			slots = appendSlot(slots, wordStart, wordEnd, kind)
		}
	}
	return slots
}

// continuedKinds has the bit 1<<kind for a byte that can make a key or a longer value of the word before it.
var continuedKinds = [256]uint16{'"': 1 << KindWord, '\\': 1 << KindWord, ':': 1<<KindWord | 1<<KindNumber, '.': 1 << KindNumber}

// appendWord is the general case of SplitWords for the word at start. It returns the end of the value.
func (t *Text) appendWord(slots []Slot, start, wordEnd, end int, kind Kind) ([]Slot, int) {
	next := t.Data[wordEnd]
	if wordEnd < end && !isSeparator(next) {
		wordEnd = t.bitmaps[setSeparator].findMember(wordEnd, end)
		next = t.Data[wordEnd]
		if t.bitmaps[setDigit].skipMembers(start, end) < wordEnd {
			kind = KindWord
		}
	}
	switch length := wordEnd - start; {
	case kind == KindWord && (string(t.Data[wordEnd:wordEnd+2]) == `":` || string(t.Data[wordEnd:wordEnd+3]) == `\":`):
		return slots, wordEnd
	case length >= MinHexDigits:
		kind, wordEnd = t.classifyLongWord(kind, start, wordEnd, end)
	case next == '.' && kind == KindNumber:
		kind, wordEnd = t.classifyDottedNumber(wordEnd, end)
	case next == ':' && (length == 2 || length == len("02T15") && t.Data[start+2] == 'T'):
		if clockEnd := t.SkipClock(wordEnd-2, end); clockEnd > wordEnd {
			if length > 2 && t.IsNumber(start, start+2) {
				slots = appendSlot(slots, start, start+2, KindNumber)
			}
			return appendSlot(slots, wordEnd-2, clockEnd, KindClock), clockEnd
		}
	}
	return appendSlot(slots, start, wordEnd, kind), wordEnd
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
			kind = KindLetters
			runEnd = t.skipLetters(position, end)
		}
		slots = appendSlot(slots, position, runEnd, kind)
		position = separators.skipMembers(runEnd, end)
	}
	return slots
}

// IsNumber reports whether the range from start to end has KindNumber.
func (t *Text) IsNumber(start, end int) bool {
	return uint(end-start-1) < MaxDigits && ^t.bitmaps[setDigit].loadWindow(start)&(1<<((end-start)&63)-1) == 0
}

// IsHex reports whether the range from start to end has KindHex.
func (t *Text) IsHex(start, end int) bool {
	length := end - start
	return length >= MinHexDigits && length <= MaxHexDigits && length%2 == 0 && t.bitmaps[setHexDigit].skipMembers(start, end) == end
}

// MeasureHexRun returns the length of the longest run of hexadecimal digits of either case in text.
func MeasureHexRun(text []byte) (maxLength int) {
	// A longer run from start on would include the byte at last, so the search goes back from there.
	for start, last := 0, 0; last < len(text); last = start + maxLength {
		first := last
		for first >= start && isHexDigit(text[first]) {
			first--
		}
		if first >= start {
			start = first + 1
			continue
		}
		for last < len(text) && isHexDigit(text[last]) {
			last++
		}
		maxLength = last - start
		start = last + 1
	}
	return maxLength
}

func isHexDigit(character byte) bool { return setsByByte[character]&(1<<setHexDigit) != 0 }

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

// skipLetters returns the end of the run of letters at start.
func (t *Text) skipLetters(start, end int) int {
	return t.bitmaps[setSeparator].findMember(start, t.bitmaps[setDigit].findMember(start, end))
}
