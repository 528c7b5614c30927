package frame

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/bits"

	"github.com/klauspost/compress/huff0"
)

// minHuffmanValues is the plane length below which a code table takes more time and space than it is worth.
const minHuffmanValues = 96

// The coders of a plane.
const (
	coderIDHuffman = iota
	coderIDSparse
	// coderIDSegmented replaces coderIDHuffman in an indexed column, because a part of it can be decoded.
	coderIDSegmented
)

// maxSparseGap is the longest run of the common value before an exception.
const maxSparseGap = 255

// planeEncoder holds the buffers for compressing the byte planes of columns.
type planeEncoder struct {
	isSegmented                      bool
	huffman                          *huff0.Scratch
	gaps, exceptions, sparse, output []byte
}

// compress returns plane itself, its only byte value, or a coder ID and a block. Their lengths tell them apart.
func (e *planeEncoder) compress(plane []byte, codec Codec) []byte {
	if isConstant(plane) {
		return plane[:1]
	}
	if codec != CodecZstd {
		return plane
	}
	// Huffman codes need at least one bit a value.
	if common := findMajority(plane); bytes.Count(plane, []byte{common}) > len(plane)*4/5 {
		if sparse := e.compressSparse(plane, common); len(sparse) < len(plane) {
			return sparse
		}
	}
	return e.compressDense(plane)
}

func isConstant(plane []byte) bool { return bytes.Equal(plane[1:], plane[:len(plane)-1]) }

// findMajority returns the value that more than half of a sample of plane has, or else any value. It is the
// Boyer-Moore majority vote.
func findMajority(plane []byte) (candidate byte) {
	const sampleLength = 32
	for i, lead := 0, 0; i < len(plane); i += len(plane)/sampleLength + 1 {
		if lead == 0 {
			candidate = plane[i]
		}
		if plane[i] == candidate {
			lead++
		} else {
			lead--
		}
	}
	return candidate
}

// compressSparse stores the values other than common, and the gaps between them. plane must have such a value.
func (e *planeEncoder) compressSparse(plane []byte, common byte) []byte {
	gaps, exceptions, commonWord := e.gaps[:0], e.exceptions[:0], uint64(common)*0x0101010101010101
	for gap := 0; gap < len(plane); {
		if gap+8 <= min(len(plane), maxSparseGap) {
			skippedCount := bits.TrailingZeros64(binary.LittleEndian.Uint64(plane[gap:])^commonWord) / 8
			if gap += skippedCount; skippedCount == 8 {
				continue
			}
		} else if plane[gap] == common && gap < maxSparseGap {
			gap++
			continue
		}
		gaps = append(gaps, byte(gap))
		exceptions = append(exceptions, plane[gap])
		plane = plane[gap+1:]
		gap = 0
	}
	e.gaps, e.exceptions = gaps, exceptions
	output := Encoder{buffer: append(e.sparse[:0], coderIDSparse, common)}
	output.WriteCount(len(gaps))
	output.WriteSlice(e.compressDense(gaps))
	output.WriteSlice(e.compressDense(exceptions))
	e.sparse = output.buffer
	return e.sparse
}

// compressDense is compress without the sparse coder.
func (e *planeEncoder) compressDense(plane []byte) []byte {
	if isConstant(plane) {
		return plane[:1]
	}
	if len(plane) < minHuffmanValues || isRandom(plane) {
		return plane
	}
	if !e.isSegmented {
		return e.compressHuffman(plane)
	}
	// A gain of less than 1/16 is not worth the time to decode.
	output := appendSegmented(append(e.output[:0], coderIDSegmented), plane, len(plane)-len(plane)/16)
	if output == nil {
		return plane
	}
	e.output = output
	return output
}

func (e *planeEncoder) compressHuffman(plane []byte) []byte {
	if e.huffman == nil {
		e.huffman = &huff0.Scratch{Reuse: huff0.ReusePolicyNone, WantLogLess: 4}
	}
	compressed, _, err := huff0.Compress4X(plane, e.huffman)
	if err != nil || len(compressed)+1 >= len(plane) {
		return plane // The plane is incompressible.
	}
	e.output = append(append(e.output[:0], coderIDHuffman), compressed...)
	return e.output
}

// isRandom reports whether plane starts with about as many distinct values as uniformly random bytes have.
func isRandom(plane []byte) bool {
	const sampleLength, minDistinctCount = 64, 53 // The mean for random bytes is 56.7.
	var seen [4]uint64
	for _, value := range plane[:min(len(plane), sampleLength)] {
		seen[value>>6] |= 1 << (value & 63)
	}
	return bits.OnesCount64(seen[0])+bits.OnesCount64(seen[1])+bits.OnesCount64(seen[2])+bits.OnesCount64(seen[3]) >= minDistinctCount
}

// planeDecoder holds the buffers for decompressing planes.
type planeDecoder struct {
	huffman                 *huff0.Scratch
	segmented               *segmentDecoder
	plane, gaps, exceptions []byte
	segments, symbolIndexes []uint32
}

var errInvalidPlane = errors.New("unknown coder ID or inconsistent lengths")

// decompress returns count bytes, which may alias stored.
func (d *planeDecoder) decompress(stored []byte, count int) ([]byte, error) {
	if len(stored) == count || len(stored) < 2 || stored[0] != coderIDSparse {
		return d.decompressDense(&d.plane, stored, count)
	}
	input := Decoder{data: stored[2:]}
	exceptionCount := input.ReadCount(count)
	gaps, gapsErr := d.decompressDense(&d.gaps, input.ReadSlice(), exceptionCount)
	exceptions, exceptionsErr := d.decompressDense(&d.exceptions, input.ReadSlice(), exceptionCount)
	if err := errors.Join(input.End(), gapsErr, exceptionsErr); err != nil {
		return nil, err
	}
	d.plane = Resize(d.plane, count)
	Fill(d.plane, stored[1])
	plane, index := d.plane, -1
	for i, gap := range gaps {
		if index += int(gap) + 1; index >= len(plane) {
			return nil, errInvalidPlane
		}
		plane[index] = exceptions[i]
	}
	return plane, nil
}

// decompressDense returns count bytes, which alias stored or buffer.
func (d *planeDecoder) decompressDense(buffer *[]byte, stored []byte, count int) ([]byte, error) {
	if len(stored) == count {
		return stored, nil
	}
	*buffer = Resize(*buffer, count)
	if len(stored) == 1 {
		Fill(*buffer, stored[0])
		return *buffer, nil
	}
	if len(stored) > 0 && stored[0] == coderIDSegmented {
		d.segments = Resize(d.segments, countSegments(count))
		for index := range d.segments {
			d.segments[index] = uint32(index)
		}
		err := d.decompressSegments(buffer, stored[1:], count)
		return (*buffer)[:count], err
	}
	if len(stored) == 0 || stored[0] != coderIDHuffman {
		return nil, errInvalidPlane
	}
	if d.huffman == nil {
		d.huffman = new(huff0.Scratch)
	}
	table, streams, err := huff0.ReadTable(stored[1:], d.huffman)
	if err != nil {
		return nil, err
	}
	plane, err := table.Decoder().Decompress4X((*buffer)[:0:count], streams)
	if err == nil && len(plane) != count {
		err = errInvalidPlane
	}
	return plane, err
}

// decompressPart decodes the segments of a segmented plane that have indexes. It returns their symbols, and the index
// in those for each of indexes.
func (d *planeDecoder) decompressPart(stored []byte, count int, indexes []uint32) ([]byte, []uint32, error) {
	d.segments = d.segments[:0]
	d.symbolIndexes = Resize(d.symbolIndexes, len(indexes))
	for position, index := range indexes {
		if position == 0 || index/segmentSymbols != d.segments[len(d.segments)-1] {
			d.segments = append(d.segments, index/segmentSymbols)
		}
		d.symbolIndexes[position] = uint32(len(d.segments)-1)*segmentSymbols + index%segmentSymbols
	}
	err := d.decompressSegments(&d.plane, stored, count)
	return d.plane, d.symbolIndexes, err
}

// decompressSegments sets buffer to the symbols of d.segments of a segmented plane of count symbols.
func (d *planeDecoder) decompressSegments(buffer *[]byte, stored []byte, count int) error {
	if d.segmented == nil {
		d.segmented = new(segmentDecoder)
	}
	if !d.segmented.open(stored, count) {
		return errInvalidPlane
	}
	*buffer = d.segmented.decode(*buffer, d.segments)
	return nil
}
