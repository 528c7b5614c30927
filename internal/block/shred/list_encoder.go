package shred

// splitItems returns the items of all values, and the number of items of each. It returns nil if they are too many.
func (e *Encoder) splitItems(values []Span, method methods) (items []Span, counts []int64) {
	counts = e.integers.Allocate(len(values))
	items = e.items[:0]
	for index, value := range values {
		previousCount := len(items)
		if method == methodTokens {
			items = e.text.SplitTokens(items, int(value.Start), int(value.GetEnd()))
		} else {
			items = e.text.SplitItems(items, int(value.Start), int(value.GetEnd()))
		}
		counts[index] = int64(len(items) - previousCount)
		if e.exceedsPartLimit(len(items)) || !e.addWork(int(value.Length)) {
			return nil, nil
		}
	}
	e.items = items
	return append(e.spans.Allocate(len(items))[:0], items...), counts
}

// writeList writes nothing and returns false if the items are too many.
func (e *Encoder) writeList(values []Span, method, allowed methods) bool {
	items, counts := e.splitItems(values, method)
	if items == nil {
		return false
	}
	wasInList := e.isInList
	e.isInList = true
	e.writeCount(nodeList)
	e.writeIntegers(SectionLists, counts)
	e.writeCount(len(items))
	e.writeNode(items, nil, allowed&^(methodList|method)|methodDictionary|methodWords)
	e.isInList = wasInList
	return true
}
