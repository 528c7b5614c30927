package lexer

import "math/bits"

// maxNestedItemBytes is the length above which an item ends at a comma of any depth.
const maxNestedItemBytes = 256

// The meanings of the members of setItemMark. That of a bracket is its effect on the depth.
const (
	markCloser = iota - 1
	markComma
	markOpener
	markKeyword
	markEscape
	markSeparator
)

var itemMarks = func() [256]int8 {
	marks := [256]int8{'(': markOpener, '[': markOpener, '{': markOpener, ')': markCloser, ']': markCloser, '}': markCloser, ',': markComma,
		'\\': markEscape, '\n': markSeparator, '&': markSeparator, ';': markSeparator, '|': markSeparator}
	for letter := 'A'; letter <= 'Z'; letter++ {
		marks[letter] = markKeyword
	}
	return marks
}()

// SplitItems appends each item of the list from start to end. There is at least one. An item starts at a
// line break, a separator such as & or a comma, or an uppercase keyword as in SQL.
func (t *Text) SplitItems(items []Span, start, end int) []Span {
	data, marks := t.Data, t.bitmaps[setItemMark]
	// The depth is relative to the start of the item. A bracket at start encloses the whole list.
	depth := 0
	for base := start + 1; base < end; base += windowBits {
		for window := marks.loadWindow(base) & (1<<(min(end-base, windowBits)&63) - 1); window != 0; window &= window - 1 {
			position := base + bits.TrailingZeros64(window)
			mark := itemMarks[data[position]]
			switch {
			case mark == markComma:
				if depth > 0 && position-start <= maxNestedItemBytes && (data[position-1] != '}' || data[position+1] != '{') {
					continue
				}
			case mark <= markOpener:
				depth += int(mark)
				continue
			case mark == markKeyword && (depth > 0 || data[position-1] != ' '), mark == markEscape && data[position+1] != 'n':
				continue
			}
			items = append(items, Span{uint32(start), uint32(position - start)})
			start = position
			depth = 0
		}
	}
	return append(items, Span{uint32(start), uint32(end - start)})
}

// SplitTokens is SplitItems with smaller items, for text without such separators: an item starts at each comma and
// space, except for a space after a comma or a colon.
func (t *Text) SplitTokens(items []Span, start, end int) []Span {
	data, separators := t.Data, t.bitmaps[setSeparator]
	for position := separators.findMember(start+1, end); position < end; position = separators.findMember(position+1, end) {
		if previous := data[position-1]; data[position] == ',' || data[position] == ' ' && previous != ',' && previous != ':' && previous != ' ' {
			items = append(items, Span{uint32(start), uint32(position - start)})
			start = position
		}
	}
	return append(items, Span{uint32(start), uint32(end - start)})
}
