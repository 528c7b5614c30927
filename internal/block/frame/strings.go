package frame

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// Strings is a list of byte strings in one buffer. The zero value is empty.
type Strings struct {
	data []byte
	ends []uint32
}

// Len returns the number of strings.
func (s *Strings) Len() int { return len(s.ends) }

// Size returns the sum of the lengths of the strings.
func (s *Strings) Size() int { return len(s.data) }

// Get returns the string at index. It aliases s.
func (s *Strings) Get(index int) []byte {
	start, end := uint32(0), s.ends[index]
	if index > 0 {
		start = s.ends[index-1]
	}
	return s.data[start:end:end]
}

// AppendTo appends the string at index to dst, as AppendShort does.
func (s *Strings) AppendTo(dst []byte, index int) []byte {
	start := uint32(0)
	if index > 0 {
		start = s.ends[index-1]
	}
	return AppendShort(dst, s.data[start:s.ends[index]])
}

// Append adds a copy of value.
func (s *Strings) Append(value []byte) {
	s.data = append(s.data, value...)
	s.ends = append(s.ends, uint32(len(s.data)))
}

// Grow reserves memory for count more strings with a total of size bytes.
func (s *Strings) Grow(count, size int) {
	s.data, s.ends = slices.Grow(s.data, size), slices.Grow(s.ends, count)
}

// Reset removes all strings and keeps the memory.
func (s *Strings) Reset() { s.data, s.ends = s.data[:0], s.ends[:0] }

// CountCommonPrefix returns the length of the longest common prefix of a and b.
func CountCommonPrefix(a, b []byte) int {
	limit, length := min(len(a), len(b)), 0
	for ; length+8 <= limit; length += 8 {
		if difference := binary.LittleEndian.Uint64(a[length:]) ^ binary.LittleEndian.Uint64(b[length:]); difference != 0 {
			return length + bits.TrailingZeros64(difference)/8
		}
	}
	for length < limit && a[length] == b[length] {
		length++
	}
	return length
}

// WriteStrings appends a list of at most MaxFieldBytes, but not its count. Each string omits the prefix that it
// shares with its predecessor.
func (e *Encoder) WriteStrings(list *Strings) {
	e.prefixLengths, e.suffixLengths = Resize(e.prefixLengths, list.Len()), Resize(e.suffixLengths, list.Len())
	e.suffixes = e.suffixes[:0]
	var previous []byte
	for i := range list.Len() {
		value := list.Get(i)
		prefixLength := CountCommonPrefix(previous, value)
		e.prefixLengths[i], e.suffixLengths[i] = int64(prefixLength), int64(len(value)-prefixLength)
		e.suffixes = append(e.suffixes, value[prefixLength:]...)
		previous = value
	}
	e.WriteColumn(e.prefixLengths)
	e.WriteColumn(e.suffixLengths)
	e.WriteBytes(e.suffixes)
}

// ReadStrings replaces the content of list with count strings. After an error, list is empty.
func (d *Decoder) ReadStrings(list *Strings, count int) {
	list.Reset()
	d.readStringLengths(count)
	d.readStringBytes(list, count)
}

// stringOverheadBytes is the memory of the lengths and the offset of a string while it is decoded.
const stringOverheadBytes = 20

// ReadStringsWithin is ReadStrings, and subtracts the memory of the list from *remainingBytes. If that would become negative,
// it returns false before it allocates the list, and the rest of the frame cannot be read.
func (d *Decoder) ReadStringsWithin(list *Strings, count int, remainingBytes *int64) bool {
	list.Reset()
	if *remainingBytes -= stringOverheadBytes * int64(count); *remainingBytes < 0 {
		return false
	}
	d.readStringLengths(count)
	for i := 0; i < count && d.err == nil; i++ {
		if uint64(d.prefixLengths[i]|d.suffixLengths[i]) >= 2*MaxFieldBytes {
			break // measureStrings reports the error.
		}
		if *remainingBytes -= d.prefixLengths[i] + d.suffixLengths[i]; *remainingBytes < 0 {
			return false
		}
	}
	d.readStringBytes(list, count)
	return true
}

func (d *Decoder) readStringLengths(count int) {
	d.prefixLengths = d.ReadColumn(d.prefixLengths, count)
	d.suffixLengths = d.ReadColumn(d.suffixLengths, count)
}

func (d *Decoder) readStringBytes(list *Strings, count int) {
	d.suffixes = d.ReadBytes(d.suffixes)
	size := d.measureStrings()
	if d.err != nil {
		return
	}
	list.data, list.ends = Resize(list.data, size), Resize(list.ends, count)
	suffixes, previousStart, end := d.suffixes, 0, 0
	for i, prefixLength := range d.prefixLengths {
		start := end
		end += copy(list.data[end:], list.data[previousStart:][:prefixLength])
		end += copy(list.data[end:], suffixes[:d.suffixLengths[i]])
		suffixes, previousStart, list.ends[i] = suffixes[d.suffixLengths[i]:], start, uint32(end)
	}
}

// measureStrings validates the prefix and suffix lengths, and returns the decoded size of the list.
func (d *Decoder) measureStrings() int {
	var size, previousLength int64
	remaining := int64(len(d.suffixes))
	for i, prefixLength := range d.prefixLengths {
		suffixLength := d.suffixLengths[i]
		if uint64(prefixLength) > uint64(previousLength) || uint64(suffixLength) > uint64(remaining) {
			d.Failf("string %d has the invalid prefix length %d or suffix length %d", i, prefixLength, suffixLength)
			return 0
		}
		previousLength = prefixLength + suffixLength
		size, remaining = size+previousLength, remaining-suffixLength
	}
	if remaining != 0 || size > MaxFieldBytes {
		d.Failf("string list has %d bytes and %d unused suffix bytes", size, remaining)
	}
	return int(size)
}

// Truncate keeps the first count strings.
func (s *Strings) Truncate(count int) {
	if count == 0 {
		s.Reset()
		return
	}
	s.ends = s.ends[:count]
	s.data = s.data[:s.ends[count-1]]
}
