package lexer

// windowBytes is small enough for the bytes and the bitmaps of a Window to stay in the CPU cache.
const windowBytes = 16 << 10

// Window splits the lines of a large buffer, with a Text for only a part of it at a time.
type Window struct {
	text Text
	data []byte
	// text holds data[start:end].
	start, end int
}

// Reset makes data the buffer of w.
func (w *Window) Reset(data []byte) { *w = Window{text: w.text, data: data, end: -1} }

// SplitFields is Text.SplitFields for the buffer.
func (w *Window) SplitFields(slots []Slot, start, end int) []Slot {
	if start < w.start || end > w.end {
		// Only a caller that continues from the previous window is likely to want the next lines.
		isSequential := w.start <= start && start <= w.end
		w.start = start
		w.end = end
		if isSequential {
			w.end = min(end+windowBytes, len(w.data))
		}
		w.text.Reset(append(w.text.Data[:0], w.data[w.start:w.end]...))
	}
	firstSlot := len(slots)
	slots = w.text.SplitFields(slots, start-w.start, end-w.start)
	for index := firstSlot; index < len(slots); index++ {
		slots[index].Start += uint32(w.start)
		slots[index].End += uint32(w.start)
	}
	return slots
}
