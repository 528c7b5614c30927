package shred

import (
	"bytes"
	"encoding/binary"
	"slices"

	"ringlog/internal/block/frame"
	"ringlog/internal/block/shred/lexer"
)

// The flags of an ID node.
const (
	flagUUID = 1 << iota
	flagUppercase
)

const (
	// idPrefixBytes of each ID are stored apart, so that a search for a whole ID reads only those.
	idPrefixBytes = 4
	uuidLayout    = "00000000-0000-0000-0000-000000000000"
	uuidDigits    = 32
	lowBits       = 0x0101010101010101
)

// decodeHex returns the four bytes of eight hexadecimal digits. Both are in little-endian order.
func decodeHex(digits uint64) uint32 {
	nibbles := digits&(15*lowBits) + 9*(digits>>6&lowBits)
	pairs := (nibbles<<4 | nibbles>>8) & 0x00ff00ff00ff00ff
	pairs = (pairs | pairs>>8) & 0x0000ffff0000ffff
	return uint32(pairs | pairs>>16)
}

// encodeHex is the inverse of decodeHex. letterOffset is the distance of the letter for 10 from the byte after 9.
func encodeHex(value uint32, letterOffset uint64) uint64 {
	pairs := (uint64(value) | uint64(value)<<16) & 0x0000ffff0000ffff
	pairs = (pairs | pairs<<8) & 0x00ff00ff00ff00ff
	nibbles := (pairs>>4 | pairs<<8) & (15 * lowBits)
	return nibbles + zeroDigits + letterOffset*((nibbles+6*lowBits)>>4&lowBits)
}

// writeIDs writes nothing and returns false unless all values are UUIDs, or hexadecimal with one length, in one case.
func (e *Encoder) writeIDs(values []span) bool {
	length := values[0].getLength()
	flags, digitCount, hasKind := 0, length, (*lexer.Text).IsHex
	if e.text.IsUUID(int(values[0].start), int(values[0].end)) {
		flags = flagUUID
		digitCount = uuidDigits
		hasKind = (*lexer.Text).IsUUID
	}
	prefixes, suffixes := e.coded[:0], e.plain[:0]
	var lowercase, uppercase uint64
	var buffer [lexer.MaxHexDigits / 8]uint64
	for _, value := range values {
		if value.getLength() != length || !hasKind(&e.text, int(value.start), int(value.end)) {
			return false
		}
		words := e.loadHexWords(&buffer, int(value.start), digitCount, flags)
		suffixEnd := len(suffixes) + digitCount/2 - idPrefixBytes
		prefixes = binary.LittleEndian.AppendUint32(prefixes, decodeHex(words[0]))
		for _, word := range words[1:] {
			suffixes = binary.LittleEndian.AppendUint32(suffixes, decodeHex(word))
		}
		suffixes = suffixes[:suffixEnd]
		for _, word := range words {
			// Letters have bit 6, and lowercase letters also bit 5.
			lowercase |= word >> 6 & (word >> 5)
			uppercase |= word >> 6 &^ (word >> 5)
		}
	}
	e.coded = prefixes
	e.plain = suffixes
	if uppercase&lowBits != 0 {
		if lowercase&lowBits != 0 {
			return false
		}
		flags |= flagUppercase
	}
	e.writeCount(nodeID)
	e.writeCount(flags)
	e.writeCount(digitCount/2 - idPrefixBytes)
	e.writeChunk(SectionIDPrefixes, prefixes)
	e.writeChunk(SectionIDSuffixes, suffixes)
	return true
}

// loadHexWords returns the digits of the ID at start in groups of eight. The last group is padded with zero bytes.
func (e *Encoder) loadHexWords(buffer *[lexer.MaxHexDigits / 8]uint64, start, digitCount, flags int) []uint64 {
	words := buffer[:(digitCount+7)/8]
	if flags&flagUUID != 0 {
		words[0] = e.text.Load(start)
		words[1] = uint64(uint32(e.text.Load(start+9))) | e.text.Load(start+14)<<32
		words[2] = uint64(uint32(e.text.Load(start+19))) | e.text.Load(start+24)<<32
		words[3] = e.text.Load(start + 28)
		return words
	}
	for index := range words {
		words[index] = e.text.Load(start + 8*index)
	}
	words[len(words)-1] &= ^uint64(0) >> (8 * (-digitCount & 7))
	return words
}

// idNode is a leaf of hexadecimal IDs or UUIDs of one length, which it stores as bytes.
type idNode struct {
	leaf
	flags, suffixBytes             int
	storedPrefixes, storedSuffixes chunk
	prefixes, suffixes             []byte
}

func (r *Reader) parseIDs(count int) node {
	n := r.idNodes.allocateOne()
	n.flags = r.readCount(flagUUID | flagUppercase)
	n.suffixBytes = r.readCount(lexer.MaxHexDigits/2 - idPrefixBytes)
	n.storedPrefixes = r.readChunk()
	n.storedSuffixes = r.readChunk()
	length := 2 * (idPrefixBytes + n.suffixBytes)
	if int(n.storedPrefixes.length) != count*idPrefixBytes || int(n.storedSuffixes.length) != count*n.suffixBytes ||
		n.flags&flagUUID != 0 && length != uuidDigits {
		r.failf("%d IDs of %d digits have %d and %d bytes", count, length, n.storedPrefixes.length, n.storedSuffixes.length)
	}
	if n.flags&flagUUID != 0 {
		length = lexer.UUIDBytes
	}
	n.leaf = leaf{values: n, count: count, minLength: length, maxLength: length}
	return n
}

func (n *idNode) load(r *Reader) bool {
	if n.prefixes == nil {
		n.suffixes = r.loadChunk(n.storedSuffixes)
		n.prefixes = r.loadChunk(n.storedPrefixes)
	}
	return n.prefixes != nil
}

func (n *idNode) appendValue(r *Reader, dst []byte, index uint32) []byte {
	if !n.load(r) {
		return dst
	}
	letterOffset := uint64('a' - '9' - 1)
	if n.flags&flagUppercase != 0 {
		letterOffset = 'A' - '9' - 1
	}
	dst = slices.Grow(dst, maxTypedBytes)
	text := (*[maxTypedBytes]byte)(dst[len(dst):cap(dst)])
	binary.LittleEndian.PutUint64(text[:], encodeHex(binary.LittleEndian.Uint32(n.prefixes[int(index)*idPrefixBytes:]), letterOffset))
	suffix := n.suffixes[int(index)*n.suffixBytes:]
	if len(suffix) < n.suffixBytes+3 {
		var padded [lexer.MaxHexDigits / 2]byte
		copy(padded[:], suffix)
		suffix = padded[:]
	}
	if n.flags&flagUUID == 0 {
		for offset := 0; offset < n.suffixBytes; offset += 4 {
			binary.LittleEndian.PutUint64(text[8+2*offset:], encodeHex(binary.LittleEndian.Uint32(suffix[offset:]), letterOffset))
		}
		return dst[:len(dst)+n.maxLength]
	}
	for group := range 2 {
		digits := encodeHex(binary.LittleEndian.Uint32(suffix[4*group:]), letterOffset)
		binary.LittleEndian.PutUint64(text[8+10*group:], '-'|digits<<8)
		binary.LittleEndian.PutUint64(text[13+10*group:], '-'|digits>>32<<8)
	}
	binary.LittleEndian.PutUint64(text[28:], encodeHex(binary.LittleEndian.Uint32(suffix[8:]), letterOffset))
	return dst[:len(dst)+lexer.UUIDBytes]
}

func (n *idNode) summarizeValues(s *search) (allowed states, mayContain bool) {
	digits := s.lowercaseHex
	if n.flags&flagUppercase != 0 {
		digits = s.uppercaseHex
	}
	if n.flags&flagUUID == 0 {
		return digits, true
	}
	allowed = digits | s.masks['-']
	return allowed, allowed == s.all && s.fitsLayout(uuidLayout, digits)
}

func (n *idNode) getProbeRound(isInside bool) int {
	if isInside {
		return roundScan
	}
	return roundFormat
}

func (n *idNode) probeValues(p *probe) {
	if p.isInside && !n.mayContain(p.reader, p.literal.Text()) {
		return
	}
	packed := frame.Resize(p.buffer, n.count*(n.maxLength+1)+maxTypedBytes)[:0]
	for index := range uint32(n.count) {
		packed = n.appendValue(p.reader, append(packed, byte(n.maxLength)), index)
	}
	p.buffer = packed
	p.addPacked(packed)
}

// mayContain looks for some digits of text in the stored bytes, if it is certain in which section they lie.
func (n *idNode) mayContain(r *Reader, text []byte) bool {
	var key [4]byte
	switch {
	case len(text) == n.maxLength:
		binary.LittleEndian.PutUint32(key[:], decodeHex(binary.LittleEndian.Uint64(text)))
		return bytes.Contains(r.loadChunk(n.storedPrefixes), key[:])
	case len(text) >= 2*idPrefixBytes+8 && n.flags&flagUUID == 0:
		// The last eight digits are four bytes of a suffix, or the inner six of them are three.
		digits, suffixes := binary.LittleEndian.Uint64(text[len(text)-8:]), r.loadChunk(n.storedSuffixes)
		return bytes.Contains(suffixes, binary.LittleEndian.AppendUint32(key[:0], decodeHex(digits))) ||
			bytes.Contains(suffixes, binary.LittleEndian.AppendUint32(key[:0], decodeHex(digits>>8))[:3])
	}
	return true
}
