//go:build !purego

package fastlz

import (
	"encoding/binary"
	"slices"
	"sync"

	"github.com/minio/minlz"
	"golang.org/x/sys/cpu"
)

// The constants of the format.
const (
	blockTypeSIMD = 1
	// A chunk has at most maxChunkOperations. chunkLimitCode declares that in the header.
	chunkLimitCode     = 5
	maxChunkOperations = 1024<<chunkLimitCode - 1
	flagNoOverlap      = 2
	// A length from escapeLength on is completed by an escape byte.
	escapeLength       = 33
	maxOperationLength = escapeLength + 255
	minSavedBytes      = 64
)

// vectorBytes is the size of a vector, and thus the most by which a kernel reads or writes beyond its data.
const vectorBytes = 64

var hasAVX512 = cpu.X86.HasAVX512 && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VL && cpu.X86.HasAVX512CD && cpu.X86.HasAVX512DQ &&
	cpu.X86.HasAVX512VBMI && cpu.X86.HasAVX512VBMI2 && cpu.X86.HasAVX512VPOPCNTDQ && cpu.X86.HasBMI1 && cpu.X86.HasBMI2

// streams holds the operations of the current chunk, and the literals of all chunks.
type streams struct {
	// position is the number of encoded bytes, and lastOffset the offset of the last operation.
	position, lastOffset uint32

	tokenCount, lengthCount, offsetCount, escapeCount, bitCount int

	literals                       []byte
	tokens, lengths, offsetSymbols [maxChunkOperations + vectorBytes]byte
	escapes                        [2*maxChunkOperations + vectorBytes]byte
	offsetBits                     [3*maxChunkOperations + vectorBytes]byte
}

type encoder struct {
	matcher
	streams
	entropy entropyEncoder
	// longLiterals holds the literals that no match follows directly, and trial their compressed form.
	longLiterals, trial []byte
}

var encoders = sync.Pool{New: func() any { return new(encoder) }}

// Encode returns the block of data, in the memory of buffer if that suffices. It returns nil if the processor lacks AVX-512,
// or if minlz.Encode is likely to compress data better.
func Encode(buffer, data []byte) []byte {
	if !hasAVX512 || len(data) > minlz.MaxBlockSize {
		return nil
	}
	e := encoders.Get().(*encoder)
	defer encoders.Put(e)
	e.entropy.output = buffer[:0]
	defer func() { e.entropy.output = nil }()
	if !e.writeBlock(data) || len(e.entropy.output) > len(data)-minSavedBytes {
		return nil
	}
	return e.entropy.output
}

// writeBlock returns false if the anchors miss too many matches.
func (e *encoder) writeBlock(data []byte) bool {
	e.entropy.output = append(binary.AppendUvarint(append(e.entropy.output, 0), blockTypeSIMD<<24|uint64(len(data))), chunkLimitCode)
	e.entropy.records = e.entropy.records[:0]
	headerBytes := len(e.entropy.output)
	e.longLiterals = e.longLiterals[:0]
	e.position, e.lastOffset = 0, 1
	e.literals = slices.Grow(e.literals[:0], len(data)+vectorBytes)
	e.startChunk()
	e.resetTable(len(data))
	for e.findMatches(data) {
		e.addMatches(data)
	}
	if e.position == 0 || e.hasMissedMatches(data) {
		return false
	}
	e.writeChunk()
	e.entropy.endSection()
	operationBytes := len(e.entropy.output) - headerBytes

	e.literals = append(e.literals, data[e.position:]...)
	partCount := len(e.literals)/maxStreamValues + 1
	for part := range slices.Chunk(e.literals, len(e.literals)/partCount+1) {
		e.entropy.writeStream(part, &literalFormat)
	}
	e.entropy.endSection()
	e.entropy.writeReverseVarint(operationBytes)
	return true
}

// hasMissedMatches reports whether a general encoder saves over 1/64 of data in its long literals. That takes little time if
// they are random, as Base64 is.
func (e *encoder) hasMissedMatches(data []byte) bool {
	e.longLiterals = append(e.longLiterals, data[e.position:]...)
	if len(e.longLiterals) < len(data)/32 {
		return false
	}
	e.trial = slices.Grow(e.trial[:0], minlz.MaxEncodedLen(len(e.longLiterals)))
	compressed, err := minlz.Encode(e.trial[:cap(e.trial)], e.longLiterals, minlz.LevelSuperFast)
	return err != nil || len(e.longLiterals)-len(compressed) > len(data)/64
}

// addMatches adds the operations for the matches of a batch.
func (e *encoder) addMatches(data []byte) {
	m := &e.matches
	for index := 0; index < m.count; {
		if e.tokenCount+m.count-index > maxChunkOperations {
			e.writeChunk()
		}
		if index = addOperations(&e.streams, m, &data[0], index, m.count); index == m.count {
			break
		}
		// The literal or the match is too long, so an operation takes its first part.
		start, end := max(m.starts[index], e.position), m.ends[index]
		m.ends[index] = start + maxOperationLength
		if limit := e.position + maxOperationLength; start > limit {
			m.starts[index], m.ends[index] = limit, limit
			e.longLiterals = append(e.longLiterals, data[e.position:limit]...)
		}
		addOperations(&e.streams, m, &data[0], index, index+1)
		m.starts[index], m.ends[index] = start, end
	}
}

// addOperations adds an operation for each match from index up to end, and returns the index at which it stopped. It stops
// early at a literal or a match above maxOperationLength. A match that starts before s.position is shortened.
//
//go:noescape
func addOperations(s *streams, m *matchList, data *byte, index, end int) int

func (s *streams) startChunk() {
	s.tokenCount, s.lengthCount, s.offsetCount, s.escapeCount, s.bitCount = 0, 0, 0, 0, 0
}

func (e *encoder) writeChunk() {
	e.entropy.records = append(e.entropy.records, flagNoOverlap)
	e.entropy.writeStream(e.tokens[:e.tokenCount], &tokenFormat)
	e.entropy.writeStream(e.lengths[:e.lengthCount], &lengthFormat)
	e.entropy.writeStream(e.offsetSymbols[:e.offsetCount], &offsetFormat)
	e.entropy.writeStream(e.escapes[:e.escapeCount], &escapeFormat)
	e.entropy.writePlain(e.offsetBits[:(e.bitCount+7)/8])
	e.startChunk()
}
