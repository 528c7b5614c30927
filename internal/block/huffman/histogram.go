package huffman

// Histogram counts bytes. Its four tables keep a run of one byte from waiting for its own counter.
type Histogram [4][256]uint32

// AddBytes counts each byte of data.
func (h *Histogram) AddBytes(data []byte) {
	for ; len(data) > 8; data = data[8:] {
		h[0][data[0]]++
		h[1][data[1]]++
		h[2][data[2]]++
		h[3][data[3]]++
		h[0][data[4]]++
		h[1][data[5]]++
		h[2][data[6]]++
		h[3][data[7]]++
	}
	for _, value := range data {
		h[0][value]++
	}
}

// GetCount returns how often value has been added.
func (h *Histogram) GetCount(value byte) uint32 {
	return h[0][value] + h[1][value] + h[2][value] + h[3][value]
}

// MergeCounts moves all counts to the first table, and returns that.
func (h *Histogram) MergeCounts() *[256]uint32 {
	for value := range h[0] {
		h[0][value] = h.GetCount(byte(value))
	}
	clear(h[1:])
	return &h[0]
}
