package shred

import (
	"bytes"
	"slices"

	"ringlog/internal/block/frame"
	"ringlog/internal/block/shred/lexer"
)

// isID reports whether value starts like an ID of at least 64 bits.
func (e *Encoder) isID(value Span) bool {
	_, digitCount := e.measureID(value)
	return digitCount >= 2*lexer.MinHexDigits && !e.isNumber(value)
}

// measureID returns the flags and the number of digits that value has if it is an ID. That is 0 if its length or its
// first digits rule that out.
func (e *Encoder) measureID(value Span) (flags, digitCount int) {
	text := e.getBytes(value)
	switch {
	case len(text) < lexer.MinHexDigits || len(text) > lexer.MaxHexDigits || len(text)%2 != 0 ||
		lexer.MeasureHexRun(text[:lexer.MinHexDigits]) < lexer.MinHexDigits:
		return 0, 0
	case len(text) == lexer.UUIDBytes && text[lexer.MinHexDigits] == '-':
		return flagUUID, uuidDigits
	}
	return 0, len(text)
}

// writeIDs writes nothing and returns false unless all values are UUIDs, or hexadecimal with one length, in one case.
func (e *Encoder) writeIDs(values []Span) bool {
	flags, digitCount := e.measureID(values[0])
	size, prefixBytes := len(values)*digitCount/2, len(values)*idPrefixBytes
	if size == 0 || 2*size > sumLengths(values) {
		return false
	}
	e.plain = frame.Resize(e.plain, 2*size+lexer.MaxHexDigits)
	if !collectDigits(e.plain, e.data, values, flags) {
		return false
	}
	e.coded = frame.Resize(e.coded, roundToHexGroups(size))
	packHex(e.coded, e.plain)
	if !hasDigits(e.coded, e.plain[:2*size], &lowercaseHex) {
		if !hasDigits(e.coded, e.plain[:2*size], &uppercaseHex) {
			return false
		}
		flags |= flagUppercase
	}
	e.writeCount(nodeID)
	e.writeCount(flags)
	e.writeCount(digitCount/2 - idPrefixBytes)
	e.writeChunk(SectionIDPrefixes, e.coded[:prefixBytes])
	e.writeChunk(SectionIDSuffixes, e.coded[prefixBytes:size])
	return true
}

// collectDigits writes the digits of all prefixes to dst, and then those of all suffixes. It returns false unless the
// values have one length, and the dashes that flags requires.
func collectDigits(dst, data []byte, values []Span, flags int) bool {
	length, suffixes := values[0].Length, dst[2*idPrefixBytes*len(values):]
	for index, value := range values {
		if value.Length != length {
			return false
		}
		if index%prefetchCount == 0 {
			prefetchValues(data, values[index:])
		}
		text, suffix := (*[lexer.MaxHexDigits]byte)(data[value.Start:cap(data)]), (*[lexer.MaxHexDigits]byte)(suffixes)
		*(*[8]byte)(dst[8*index:]) = [8]byte(text[:])
		if flags&flagUUID != 0 {
			if text[8] != '-' || text[13] != '-' || text[18] != '-' || text[23] != '-' {
				return false
			}
			*(*[4]byte)(suffix[0:]) = [4]byte(text[9:])
			*(*[4]byte)(suffix[4:]) = [4]byte(text[14:])
			*(*[4]byte)(suffix[8:]) = [4]byte(text[19:])
			*(*[16]byte)(suffix[12:]) = [16]byte(text[24:])
			suffixes = suffixes[uuidDigits-8:]
			continue
		}
		suffixes = suffixes[len(frame.AppendShort(suffix[:0], text[8:length])):]
	}
	return true
}

// hasDigits reports whether packed unpacks to expected.
func hasDigits(packed, expected []byte, alphabet *hexAlphabet) bool {
	var buffer [1024]byte
	for chunk := range slices.Chunk(expected, len(buffer)) {
		unpackHex(buffer[:], packed[:roundToHexGroups(len(chunk)/2)], alphabet)
		if !bytes.HasPrefix(buffer[:], chunk) {
			return false
		}
		packed = packed[len(chunk)/2:]
	}
	return true
}
