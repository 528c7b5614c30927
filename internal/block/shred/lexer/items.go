package lexer

// maxNestedItemBytes is the length above which an item ends at a comma of any depth.
const maxNestedItemBytes = 256

// SplitItems appends the end of each item of the list from start to end. There is at least one. An item starts at a
// line break, a separator such as & or a comma, or an uppercase keyword as in SQL.
func (t *Text) SplitItems(ends []uint32, start, end int) []uint32 {
	data, marks := t.Data, t.bitmaps[setItemMark]
	// The depth is relative to the start of the item. A bracket at start encloses the whole list.
	itemStart, depth := start, 0
	for position := marks.findMember(start+1, end); position < end; position = marks.findMember(position+1, end) {
		switch data[position] {
		case '(', '[', '{':
			depth++
			continue
		case ')', ']', '}':
			depth--
			continue
		case ',':
			if depth > 0 && position-itemStart <= maxNestedItemBytes && (data[position-1] != '}' || data[position+1] != '{') {
				continue
			}
		case '\\':
			if data[position+1] != 'n' {
				continue
			}
		case '\n', '&', ';', '|':
		default:
			if depth > 0 || data[position-1] != ' ' {
				continue
			}
		}
		ends = append(ends, uint32(position))
		itemStart = position
		depth = 0
	}
	return append(ends, uint32(end))
}

// SplitTokens is SplitItems with smaller items, for text without such separators: an item starts at each comma and
// space, except for a space after a comma or a colon.
func (t *Text) SplitTokens(ends []uint32, start, end int) []uint32 {
	data, separators := t.Data, t.bitmaps[setSeparator]
	for position := separators.findMember(start+1, end); position < end; position = separators.findMember(position+1, end) {
		if previous := data[position-1]; data[position] == ',' || data[position] == ' ' && previous != ',' && previous != ':' && previous != ' ' {
			ends = append(ends, uint32(position))
		}
	}
	return append(ends, uint32(end))
}
