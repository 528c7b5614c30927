package tokengraph

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/klauspost/compress/fse"
	"github.com/klauspost/compress/huff0"
	"github.com/klauspost/compress/zstd"
)

// The coders of a byte plane.
const (
	coderRaw = iota
	coderConstant
	coderHuffman
	coderFSE
)

const (
	// Shorter texts and planes are stored in the header, and compressed together.
	minSeparateTextBytes  = 4096
	minSeparatePlaneBytes = 128
)

var (
	zstdEncoder = mustSucceed(zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false),
		zstd.WithAllLitEntropyCompression(true)))
	zstdDecoder = mustSucceed(zstd.NewReader(nil))
)

func mustSucceed[T any](result T, err error) T {
	if err != nil {
		panic(err)
	}
	return result
}

type writer struct {
	sections [sectionCount][]byte
	// previousOffsets belongs to the last directory entry.
	previousOffsets [sectionCount]int
	// hasLooseID means that a 128-bit ID may occur without its prefix in sectionIDPrefixes.
	hasLooseID              bool
	text, plane, compressed []byte
	huffman                 huff0.Scratch
	fse                     fse.Scratch
}

func (w *writer) resetSections() {
	w.hasLooseID = false
	clear(w.previousOffsets[:])
	for i := range w.sections {
		w.sections[i] = w.sections[i][:0]
	}
}

func appendSlice(dst, slice []byte) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(slice))), slice...)
}

func (w *writer) appendSections(dst []byte) []byte {
	var flags byte
	if w.hasLooseID {
		flags = 1
	}
	dst = append(dst, flags)
	for index, section := range w.sections {
		if index == sectionDirectory || index == sectionHeader {
			w.compressed = zstdEncoder.EncodeAll(section, w.compressed[:0])
			section = w.compressed
		}
		dst = appendSlice(dst, section)
	}
	return dst
}

func (w *writer) getOffsets() (offsets [sectionCount]int) {
	for index, section := range w.sections {
		offsets[index] = len(section)
	}
	return offsets
}

func (w *writer) writeDirectoryEntry(name string, offsets [sectionCount]int) {
	directory := appendSlice(w.sections[sectionDirectory], []byte(name))
	for index, offset := range offsets {
		if index != sectionDirectory {
			directory = binary.AppendUvarint(directory, uint64(offset-w.previousOffsets[index]))
		}
	}
	w.sections[sectionDirectory] = directory
	w.previousOffsets = offsets
}

func (w *writer) writeBytes(section int, data []byte) {
	w.sections[section] = append(w.sections[section], data...)
}

func (w *writer) writeCount(count int) {
	w.sections[sectionHeader] = binary.AppendUvarint(w.sections[sectionHeader], uint64(count))
}

func (w *writer) writeSigned(number int64) { w.writeCount(int(number<<1 ^ number>>63)) }

func (w *writer) writeText(text []byte) {
	w.writeCount(len(text))
	if len(text) < minSeparateTextBytes {
		w.writeBytes(sectionHeader, text)
		return
	}
	w.compressed = zstdEncoder.EncodeAll(text, w.compressed[:0])
	w.sections[sectionText] = appendSlice(w.sections[sectionText], w.compressed)
}

func (w *writer) writeIDs(ids []byte, size int) {
	if size != idBytes {
		w.writeBytes(sectionBody, ids)
		return
	}
	for id := range slices.Chunk(ids, idBytes) {
		w.writeBytes(sectionIDPrefixes, id[:idPrefixBytes])
		w.writeBytes(sectionBody, id[idPrefixBytes:])
	}
}

func (w *writer) writeIntegers(numbers []int64) {
	minimum, maximum := numbers[0], numbers[0]
	for _, number := range numbers {
		minimum, maximum = min(minimum, number), max(maximum, number)
	}
	w.writePlanes(numbers, minimum, maximum)
}

// writePlanes writes the distances of numbers from minimum as entropy-coded byte planes.
func (w *writer) writePlanes(numbers []int64, minimum, maximum int64) {
	planeCount := (bits.Len64(uint64(maximum-minimum)) + 7) / 8
	w.writeSigned(minimum)
	w.writeCount(planeCount)
	w.plane = resize(w.plane, len(numbers))
	plane := w.plane[:len(numbers)]
	for shift := 0; shift < 8*planeCount; shift += 8 {
		for i, number := range numbers {
			plane[i] = byte((number - minimum) >> (shift & 63))
		}
		if len(plane) < minSeparatePlaneBytes {
			w.writeBytes(sectionHeader, plane)
			continue
		}
		coder, stored := w.compressPlane(plane)
		w.writeCount(len(stored)<<2 | coder)
		w.writeBytes(sectionBody, stored)
	}
}

func (w *writer) compressPlane(plane []byte) (coder int, stored []byte) {
	const sampleLength, minDistinctIfRandom = 64, 53
	var counts [256]uint8
	distinctCount, maxCount := 0, uint8(0)
	for i := range sampleLength {
		count := &counts[plane[i*len(plane)/sampleLength]]
		if *count == 0 {
			distinctCount++
		}
		*count++
		maxCount = max(maxCount, *count)
	}
	var err error
	switch {
	case distinctCount >= minDistinctIfRandom:
		return coderRaw, plane
	case bytes.Equal(plane[1:], plane[:len(plane)-1]):
		return coderConstant, plane[:1]
	case maxCount > sampleLength*3/4: // Huffman codes need at least one bit a value.
		w.fse.TableLog = 9
		coder = coderFSE
		stored, err = fse.Compress(plane, &w.fse)
	default:
		w.huffman.Reuse = huff0.ReusePolicyNone
		coder = coderHuffman
		stored, _, err = huff0.Compress4X(plane, &w.huffman)
	}
	if err != nil { // The plane is incompressible, or above the coder's size limit.
		return coderRaw, plane
	}
	return coder, stored
}

// cursor is the unread part of a section.
type cursor []byte

func (c *cursor) readBytes(length int) []byte {
	data := (*c)[:length]
	*c = (*c)[length:]
	return data
}

func (c *cursor) readCount() int {
	count, length := binary.Uvarint(*c)
	*c = (*c)[length:]
	return int(count)
}

func (c *cursor) readSlice() []byte { return c.readBytes(c.readCount()) }

type reader struct {
	sections      [sectionCount]cursor
	header, plane []byte
	numbers       arena[int64]
	huffman       huff0.Scratch
	fse           fse.Scratch
}

func (r *reader) openSections(block []byte) {
	input := cursor(block[1:])
	for i := range r.sections {
		r.sections[i] = input.readSlice()
	}
	r.header = mustSucceed(zstdDecoder.DecodeAll(r.sections[sectionHeader], r.header[:0]))
	r.sections[sectionHeader] = r.header
	r.numbers.used = 0
}

func (r *reader) readCount() int { return r.sections[sectionHeader].readCount() }

func (r *reader) readSigned() int64 { return decodeZigzag(int64(r.readCount())) }

func decodeZigzag(number int64) int64 { return int64(uint64(number)>>1) ^ -(number & 1) }

func (r *reader) readIntegers(count int) []int64 {
	numbers, minimum := r.numbers.allocate(count), r.readSigned()
	for i := range numbers {
		numbers[i] = minimum
	}
	for planeIndex := range r.readCount() {
		for i, digit := range r.readPlane(count)[:len(numbers)] {
			numbers[i] += int64(digit) << (8 * planeIndex & 63)
		}
	}
	return numbers
}

func (r *reader) readPlane(count int) []byte {
	if count < minSeparatePlaneBytes {
		return r.sections[sectionHeader].readBytes(count)
	}
	descriptor := r.readCount()
	stored := r.sections[sectionBody].readBytes(descriptor >> 2)
	switch descriptor & 3 {
	case coderConstant:
		return bytes.Repeat(stored, count)
	case coderFSE:
		return mustSucceed(fse.Decompress(stored, &r.fse))
	case coderHuffman:
		table, streams, err := huff0.ReadTable(stored, &r.huffman)
		r.plane = resize(r.plane, count)
		return mustSucceed(mustSucceed(table, err).Decoder().Decompress4X(r.plane[:0:count], streams))
	}
	return stored
}
