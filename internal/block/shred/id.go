package shred

import (
	"bytes"
	"encoding/binary"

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
)

// idNode is a leaf of hexadecimal IDs or UUIDs of one length, which it stores as bytes.
type idNode struct {
	leaf
	flags, suffixBytes             int
	storedPrefixes, storedSuffixes chunk
	prefixes, suffixes             []byte
}

func (r *Reader) parseIDs(count int) node {
	n := r.idNodes.AllocateOne()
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
	r.beginBatch()
	if result := n.rebuildStrings(r, selection{indexes: []uint32{index}}); r.err == nil {
		return append(dst, result.getString(0)...)
	}
	return dst
}

func (n *idNode) rebuildStrings(r *Reader, selected selection) batch {
	if !n.load(r) {
		return batch{}
	}
	count, size := len(selected.indexes), idPrefixBytes+n.suffixBytes
	packed := r.batchData.Allocate(count*size + paddingBytes)[:0]
	for _, index := range selected.indexes {
		packed = binary.LittleEndian.AppendUint32(packed, binary.LittleEndian.Uint32(n.prefixes[int(index)*idPrefixBytes:]))
		packed = frame.AppendShort(packed, n.suffixes[int(index)*n.suffixBytes:][:n.suffixBytes])
	}
	alphabet := &lowercaseHex
	if n.flags&flagUppercase != 0 {
		alphabet = &uppercaseHex
	}
	result := r.allocateBatch(count, count*n.maxLength)
	digits := result.data
	if n.flags&flagUUID != 0 {
		digits = r.batchData.Allocate(count*uuidDigits + paddingBytes)
	}
	unpackHex(digits, packed[:roundToHexGroups(len(packed))], alphabet)
	for position := range result.spans {
		result.spans[position] = Span{Start: uint32(position * n.maxLength), Length: uint32(n.maxLength)}
	}
	for position := 0; position < count && n.flags&flagUUID != 0; position++ {
		insertDashes((*[48]byte)(result.data[position*lexer.UUIDBytes:]), (*[48]byte)(digits[position*uuidDigits:]))
	}
	return result
}

// insertDashes writes the UUID with the first uuidDigits of digits.
func insertDashes(uuid, digits *[48]byte) {
	*(*[8]byte)(uuid[:]) = [8]byte(digits[:])
	*(*[4]byte)(uuid[9:]) = [4]byte(digits[8:])
	*(*[4]byte)(uuid[14:]) = [4]byte(digits[12:])
	*(*[4]byte)(uuid[19:]) = [4]byte(digits[16:])
	*(*[16]byte)(uuid[24:]) = [16]byte(digits[20:])
	uuid[8], uuid[13], uuid[18], uuid[23] = '-', '-', '-', '-'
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
	if p.isInside && len(p.literal.Text()) == n.maxLength {
		n.probeWholeValues(p)
		return
	}
	if p.isInside && !n.mayContain(p.reader, p.literal.Text()) {
		return
	}
	r := p.reader
	r.beginBatch()
	all := n.rebuildStrings(r, selection{indexes: listIndexes(r.batchIndexes.Allocate(n.count))})
	if r.err == nil {
		packed, length := r.allocateBatch(n.count, n.count*(n.maxLength+1)), append(r.batchData.Allocate(1 + paddingBytes)[:0], byte(n.maxLength))
		p.addPacked(packed.data[:concatenateParts(packed.data, 0, packed.spans, []part{{length, all}})])
	}
}

// probeWholeValues is probeValues for a literal with the length of an ID. It rebuilds only the IDs with the same prefix.
func (n *idNode) probeWholeValues(p *probe) {
	prefixes := p.reader.loadChunk(n.storedPrefixes)
	for index := 0; index*idPrefixBytes < len(prefixes); index++ {
		offset := p.idPrefix.Index(prefixes[index*idPrefixBytes:])
		if offset < 0 {
			return
		}
		if index += offset / idPrefixBytes; offset%idPrefixBytes == 0 {
			p.buffer = n.appendValue(p.reader, p.buffer[:0], uint32(index))
			p.addValue(index, p.buffer, p.literal.Match(p.buffer))
		}
	}
}

// mayContain looks for the last digits of text in the suffixes, if it is certain that they lie there.
func (n *idNode) mayContain(r *Reader, text []byte) bool {
	if len(text) < 2*idPrefixBytes+8 || n.flags&flagUUID != 0 {
		return true
	}
	// The last eight digits are four bytes of a suffix, or the inner six of them are three.
	var key [4]byte
	digits, suffixes := binary.LittleEndian.Uint64(text[len(text)-8:]), r.loadChunk(n.storedSuffixes)
	return bytes.Contains(suffixes, binary.LittleEndian.AppendUint32(key[:0], decodeHex(digits))) ||
		bytes.Contains(suffixes, binary.LittleEndian.AppendUint32(key[:0], decodeHex(digits>>8))[:3])
}
