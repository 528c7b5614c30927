package shred

// SelectPieces returns a column whose rows have only some consecutive pieces of those of c: in shape s, at most maxCount from
// firstPieces[s] on, but at least one. It supports only AppendRows.
func (c Column) SelectPieces(firstPieces []int, maxCount int) Column {
	r := c.reader
	root, ok := c.root.(*shapesNode)
	if !ok || !root.load(r) {
		return c
	}
	selected := *root
	selected.shapes = r.shapes.Allocate(len(root.shapes))
	for index, current := range root.shapes {
		from := firstPieces[index]
		to := min(from+maxCount, len(current.pieces))
		current.pieces, current.firstIndexes = current.pieces[from:to], current.firstIndexes[from:to]
		selected.shapes[index] = current
	}
	return Column{r, &selected}
}
