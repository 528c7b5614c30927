package lexer

import "sort"

// windowBytes is small enough for the bytes and the bitmaps of a Window to stay in the CPU cache.
const windowBytes = 64 << 10

// Window splits the lines of a large buffer, with a Text for only a part of it at a time.
type Window struct {
	text Text
	data []byte
	// text holds data[start:end].
	start, end int
}

// Reset makes data, which has PaddingBytes of spare capacity, the buffer of w.
func (w *Window) Reset(data []byte) {
	*w = Window{text: Text{buffer: w.text.buffer}, data: data, end: -1}
}

// moveTo makes the text of w cover the range from start to end.
func (w *Window) moveTo(start, end int) {
	if start >= w.start && end <= w.end {
		return
	}
	// Only a caller that continues from the previous window is likely to want the next lines.
	isSequential := w.start <= start && start <= w.end
	w.start = start
	w.end = end
	if isSequential {
		w.end = min(end+windowBytes, len(w.data))
	}
	w.text.Reset(w.data[w.start:w.end], FieldSets)
}

// MatchSpans is Text.MatchSpans for ascending lines of the buffer.
func (w *Window) MatchSpans(m *Matcher, lines []Span) (matchCount int) {
	for end := 0; end == matchCount && end < len(lines); {
		w.moveTo(int(lines[end].Start), int(lines[end].GetEnd()))
		end += sort.Search(len(lines)-end, func(index int) bool { return int(lines[end+index].GetEnd()) > w.end })
		matchCount += m.matchSpans(&w.text, w.start, lines[matchCount:end])
	}
	return matchCount
}

// SplitFields is Text.SplitFields for the buffer.
func (w *Window) SplitFields(slots []Slot, start, end int) []Slot {
	w.moveTo(start, end)
	firstSlot := len(slots)
	slots = w.text.SplitFields(slots, start-w.start, end-w.start)
	for index := firstSlot; index < len(slots); index++ {
		slots[index].Start += uint32(w.start)
		slots[index].End += uint32(w.start)
	}
	return slots
}
