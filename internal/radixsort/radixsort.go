// Package radixsort sorts by 64-bit keys in linear time. For timestamps and sample values, which agree in most of their
// bytes, it is several times faster than a comparison sort.
package radixsort

// SortIndexes returns the indexes of keys in the ascending order of their keys. Equal keys keep their order.
func SortIndexes(keys []int64) []uint32 {
	const signBit = 1 << 63
	order, next := make([]uint32, len(keys)), make([]uint32, len(keys))
	var varyingBits uint64
	for index, key := range keys {
		order[index] = uint32(index)
		varyingBits |= uint64(key ^ keys[0])
	}
	digits := make([]byte, len(keys))
	for shift := 0; varyingBits>>shift != 0; shift += 8 {
		if byte(varyingBits>>shift) == 0 {
			continue
		}
		var offsets [256]uint32
		for index, key := range keys {
			digits[index] = byte((uint64(key) ^ signBit) >> shift)
			offsets[digits[index]]++
		}
		var total uint32
		for digit, count := range &offsets {
			offsets[digit] = total
			total += count
		}
		for _, index := range order {
			offset := &offsets[digits[index]]
			next[*offset] = index
			*offset++
		}
		order, next = next, order
	}
	return order
}
