package shred

import "slices"

// The codings of a dictionary. The first stores the index of each entry, and thus allows random access. The others store
// relative codes, in which codeFirstEntry is the oldest or the newest of the entries that have been used.
const (
	codingDirect = iota
	codingFromOldest
	codingFromNewest
)

// The relative codes of a dictionary. Entries are numbered in the order of their first use.
const (
	codeNextEntry = iota
	codePreviousEntry
	codeFirstEntry
)

// dictionaryNode selects one string of its child for each of its own.
type dictionaryNode struct {
	stored  storedIntegers
	coding  int
	entries edge
	// codes holds an index of entries for each string.
	codes []uint32
	// requestedCount is the number of strings that have been rebuilt. rebuilt is empty, or holds all entries.
	requestedCount int
	rebuilt        batch
	// results holds the result of matchValue after resultsBefore for each entry, with the bit isKnown.
	results       []states
	resultsBefore states
}

func (r *Reader) parseDictionary(count, depth int) node {
	n := r.dictionaryNodes.AllocateOne()
	n.coding = codingFromOldest
	if !r.isVersion2 {
		n.coding = r.readCount(codingFromNewest)
	}
	n.stored = r.readIntegers(count)
	n.entries = r.parseEdge(depth)
	if count == 0 || n.entries.count == 0 {
		r.failf("dictionary has %d strings and %d entries", count, n.entries.count)
	}
	if n.entries.hasTimestamps {
		r.failf("dictionary has entries that are relative to the timestamps")
	}
	return n
}

func (n *dictionaryNode) load(r *Reader) bool { return n.codes != nil || r.err == nil && n.decode(r) }

func (n *dictionaryNode) decode(r *Reader) bool {
	codes := r.indexes.Allocate(n.stored.count)
	storedCodes := codes
	if r.isVersion2 {
		codes[0], storedCodes = codeNextEntry, codes[1:]
	}
	if !loadIntegers(r, n.stored.chunk, storedCodes) {
		return false
	}
	if n.coding != codingDirect {
		resolveCodes(codes, n.coding)
	}
	if n.checkCodes(r, codes) {
		n.codes = codes
	}
	return r.err == nil
}

// resolveCodes is the inverse of makeCodesRelative.
func resolveCodes(codes []uint32, coding int) {
	var previous, next uint32
	for position, code := range codes {
		index := code - codeFirstEntry
		if coding == codingFromNewest {
			index = next - 1 - index
		}
		if code == codePreviousEntry {
			index = previous
		}
		if code == codeNextEntry {
			index = next
		}
		next += uint32((uint64(code) - 1) >> 63) // It adds 1 for codeNextEntry, without a branch.
		codes[position] = index
		previous = index
	}
}

// checkCodes reports whether all codes have an entry, and r has no error.
func (n *dictionaryNode) checkCodes(r *Reader, codes []uint32) bool {
	if maximum := slices.Max(codes); maximum >= n.entries.count {
		r.failf("dictionary has %d entries, but a code for entry %d", n.entries.count, maximum)
	}
	return r.err == nil
}

func (n *dictionaryNode) loadCodes(r *Reader) ([]uint32, int) {
	n.load(r)
	return n.codes, int(n.entries.count)
}

// rebuildStrings passes the request on to the entries, until the requests add up to all entries. It then keeps those.
func (n *dictionaryNode) rebuildStrings(r *Reader, selected selection) batch {
	codes := r.batchIndexes.Allocate(len(selected.indexes))
	if n.codes == nil && n.coding == codingDirect {
		gatherIntegers(r, &n.stored, selected.indexes, codes)
	} else if n.load(r) {
		for position, index := range selected.indexes {
			codes[position] = n.codes[index]
		}
	}
	n.requestedCount += len(codes)
	switch {
	case r.err != nil:
		return batch{}
	case n.requestedCount < int(n.entries.count):
		if !n.checkCodes(r, codes) {
			return batch{}
		}
		return n.entries.node.rebuildStrings(r, selection{indexes: codes})
	case n.rebuilt.data == nil && !n.rebuildEntries(r):
		return batch{}
	}
	return batch{n.rebuilt.data, r.selectSpans(n.rebuilt.spans, codes)}
}

// rebuildEntries sets n.rebuilt, and reports whether r has no error.
func (n *dictionaryNode) rebuildEntries(r *Reader) bool {
	count := int(n.entries.count)
	entries := n.entries.node.rebuildStrings(r, selection{indexes: listIndexes(r.batchIndexes.Allocate(count))})
	size := entries.countBytes()
	if r.valueBudget -= size; r.valueBudget < 0 {
		r.failf("dictionaries exceed the limit of a block of %d bytes", r.totalBytes)
	}
	if !r.reserveBatch(size) {
		return false
	}
	data := r.bytes.Allocate(size + paddingBytes)
	copyStrings(data, 0, entries)
	n.rebuilt = batch{data, append(r.spans.Allocate(count)[:0], entries.spans...)}
	return true
}

func (n *dictionaryNode) findStarts(s *search) states {
	return n.entries.updateStarts(s)
}

func (n *dictionaryNode) advanceStates(s *search, before states) states {
	return n.entries.advanceStates(s, before)
}

func (n *dictionaryNode) markPaths(s *search, before, useful states) {
	n.entries.addPaths(before, useful)
	n.entries.markPaths(s)
}

func (n *dictionaryNode) findCandidates(s *search) []byte {
	n.results = nil
	entryCandidates := n.entries.node.findCandidates(s)
	if !n.load(s.reader) || s.reader.err != nil {
		return nil
	}
	candidates := s.candidates.Allocate(len(n.codes))
	for index, code := range n.codes {
		candidates[index] = entryCandidates[code]
	}
	return candidates
}

func (n *dictionaryNode) matchValue(s *search, index uint32, before states) states {
	code := n.codes[index]
	if n.results == nil {
		n.results = s.results.AllocateZeroed(int(n.entries.count))
		n.resultsBefore = before
	}
	if before != n.resultsBefore {
		return n.entries.matchValue(s, code, before)
	}
	if n.results[code] == 0 {
		n.results[code] = n.entries.matchValue(s, code, before) | isKnown
	}
	return n.results[code] &^ isKnown
}
