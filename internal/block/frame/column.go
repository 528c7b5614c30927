package frame

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// planeChunkValues is the number of values of a column whose byte planes are stored together.
const planeChunkValues = 1 << 16

// Integer is the type of the values of a decoded column. A narrow type holds the low bits of the stored values.
type Integer interface{ int64 | uint32 | uint8 }

// WriteColumn appends values, but not their count. It stores the minimum, then each value's distance from it as
// byte planes, so a constant column takes a few bytes and a skewed plane takes about its entropy.
func (e *Encoder) WriteColumn(values []int64) { e.writeColumn(values, planeChunkValues) }

func (e *Encoder) writeColumn(values []int64, chunkValues int) {
	if len(values) == 0 {
		return
	}
	e.planes.isSegmented = chunkValues > planeChunkValues
	minimum, maximum := findRange(values)
	planeCount := (bits.Len64(uint64(maximum-minimum)) + 7) / 8
	e.buffer = append(binary.AppendVarint(e.buffer, minimum), byte(planeCount))
	for chunk := range slices.Chunk(values, chunkValues) {
		e.plane = Resize(e.plane, len(chunk))
		for shift := 0; shift < 8*planeCount; shift += 8 {
			extractPlane(e.plane, chunk, minimum, shift)
			e.WriteSlice(e.planes.compress(e.plane, e.codec))
		}
	}
}

func findRangePortable(values []int64) (minimum, maximum int64) {
	minimum, maximum = values[0], values[0]
	for _, value := range values {
		minimum = min(minimum, value)
		maximum = max(maximum, value)
	}
	return minimum, maximum
}

func extractPlanePortable(plane []byte, values []int64, minimum int64, shift int) {
	plane = plane[:len(values)]
	for i, value := range values {
		plane[i] = byte((value - minimum) >> (shift & 63))
	}
}

// ReadColumn reads count values into the memory of buffer. The result has count elements even after an error.
func (d *Decoder) ReadColumn(buffer []int64, count int) []int64 {
	values := Resize(buffer, count)
	readColumn(d, values, planeChunkValues)
	return values
}

func (d *Decoder) readColumnHeader() (minimum int64, planeCount int) {
	zigzag := d.readUvarint()
	return int64(zigzag>>1) ^ -int64(zigzag&1), d.ReadCount(8)
}

func readColumn[Value Integer](d *Decoder, values []Value, chunkValues int) {
	if len(values) == 0 {
		return
	}
	minimum, planeCount := d.readColumnHeader()
	Fill(values, Value(minimum))
	for chunk := range slices.Chunk(values, chunkValues) {
		for shift := 0; shift < 8*planeCount; shift += 8 {
			plane := d.readPlane(len(chunk))
			if plane == nil {
				return
			}
			addPlane(chunk, plane, shift)
		}
	}
}

func addPlanePortable[Value Integer](values []Value, plane []byte, shift int) {
	weight := Value(1) << shift
	for i, digit := range plane[:len(values)] {
		values[i] += weight * Value(digit)
	}
}

// readPlane returns count bytes, or nil after an error.
func (d *Decoder) readPlane(count int) []byte {
	plane, err := d.planes.decompress(d.ReadSlice(), count)
	if err != nil {
		d.Failf("plane of %d values: %v", count, err)
		return nil
	}
	return plane
}

// WriteOffsets appends the differences of consecutive offsets as a column. offsets[0] must be 0.
func (e *Encoder) WriteOffsets(offsets []uint32) {
	e.lengths = Resize(e.lengths, len(offsets)-1)
	for i := range e.lengths {
		e.lengths[i] = int64(offsets[i+1] - offsets[i])
	}
	e.WriteColumn(e.lengths)
}

// ReadOffsets reads count lengths, and returns their count+1 prefix sums in the memory of buffer. The total must not
// exceed limit.
func (d *Decoder) ReadOffsets(buffer []uint32, count, limit int) []uint32 {
	d.lengths = d.ReadColumn(d.lengths, count)
	offsets := Resize(buffer, count+1)
	offsets[0] = 0
	total := 0
	for i, length := range d.lengths {
		if uint64(length) > uint64(limit-total) {
			d.Failf("length %d at offset %d exceeds the limit %d", length, total, limit)
			clear(offsets)
			break
		}
		total += int(length)
		offsets[i+1] = uint32(total)
	}
	return offsets
}
