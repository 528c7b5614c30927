package shred

import (
	"github.com/zeebo/xxh3"
)

// The stored codes of a dictionary. Entries are numbered in the order of their first use.
const (
	codeNextEntry = iota
	codePreviousEntry
	codeFirstEntry
)

// minRepeatedPercent holds the share of repeated bytes below which the encoder abandons a dictionary, for the values up
// to number 256, from there to 1,024, and so on. It rises because a dictionary that pays is complete at some point.
var minRepeatedPercent = [...]int{2, 8, 25, 40}

const (
	minTotalRepeatedPercent = 12
	checkpointValues        = 4096
	// valueWork is the work for one short value, in the units of package checkpoint.
	valueWork = 8
)

// writeDictionary writes nothing and returns false if too few values repeat.
func (e *Encoder) writeDictionary(values []span, allowed methods) bool {
	defer e.spans.release(e.spans.used)
	defer e.integers.release(e.integers.used)
	codes, entries := e.integers.allocate(len(values)), e.spans.allocate(len(values))[:0]
	e.table.reset()
	totalBytes := 0
	for start, end, round := 0, 256, 0; start < len(values); start, end, round = end, 4*end, round+1 {
		batch, entryCount := values[start:min(end, len(values))], len(entries)
		for offset := 0; offset < len(batch); offset += checkpointValues {
			part := batch[offset:min(offset+checkpointValues, len(batch))]
			if !e.addWork(valueWork * len(part)) {
				return false
			}
			entries = e.assignCodes(codes[start+offset:], entries, part)
		}
		batchBytes := sumLengths(batch)
		totalBytes += batchBytes
		repeatedBytes := batchBytes - sumLengths(entries[entryCount:])
		if end < len(values) && repeatedBytes*100 < batchBytes*minRepeatedPercent[min(round, len(minRepeatedPercent)-1)] {
			return false
		}
	}
	if (totalBytes-sumLengths(entries))*100 < totalBytes*minTotalRepeatedPercent {
		return false
	}
	markRuns(codes)
	e.writeCount(nodeDictionary)
	e.writeIntegers(SectionCodes, codes[1:])
	e.writeCount(len(entries))
	e.writeNode(entries, allowed&^(methodDictionary|methodTimestamps))
	return true
}

// sumLengths counts a byte more for each value, so that empty values have a weight.
func sumLengths(values []span) int {
	total := len(values)
	for _, value := range values {
		total += value.getLength()
	}
	return total
}

// assignCodes sets the code of each value, and appends the values that e.table does not have to entries.
func (e *Encoder) assignCodes(codes []int64, entries, values []span) []span {
	for position, value := range values {
		length := value.getLength()
		var hash uint64
		if length < 8 {
			// Each step is reversible, so short values with equal hashes are equal.
			hash = (e.loadBytes(int(value.start), length) | uint64(length)<<56) * hashSeed
			hash = (hash ^ hash>>32) * 0x9e3779b97f4a7c15
		} else {
			hash = xxh3.Hash(e.getBytes(value)) * hashSeed
		}
		index := e.table.findIndex(hash)
		if index >= 0 && entries[index].getLength() == length && (length < 8 || string(e.getBytes(entries[index])) == string(e.getBytes(value))) {
			codes[position] = int64(codeFirstEntry + index)
			continue
		}
		e.table.addHash(hash)
		entries = append(entries, value)
		codes[position] = codeNextEntry
	}
	return entries
}

// markRuns uses codePreviousEntry if adjacent codes differ clearly less often than distant ones.
func markRuns(codes []int64) {
	adjacentChanges, distantChanges, half := 0, 0, len(codes)/2
	for index := 1; index < half; index += half/64 + 1 {
		if codes[half+index] != codes[half+index-1] && codes[half+index-1] != codeNextEntry {
			adjacentChanges++
		}
		if codes[half+index] != codes[index] {
			distantChanges++
		}
	}
	if adjacentChanges*4 >= distantChanges*3 {
		return
	}
	previous, next := int64(-1), int64(codeFirstEntry)
	for index, code := range codes {
		switch code {
		case codeNextEntry:
			previous = next
			next++
		case previous:
			codes[index] = codePreviousEntry
		default:
			previous = code
		}
	}
}

// dictionaryNode selects one string of its child for each of its own.
type dictionaryNode struct {
	count   int
	stored  chunk
	entries edge
	// codes holds an index of entries for each string.
	codes []uint32
	// bounds holds the start and the end in Reader.entries of each entry that has been rebuilt.
	bounds []uint32
	// results holds the result of matchValue after resultsBefore for each entry, with the bit isKnown.
	results       []states
	resultsBefore states
}

func (r *Reader) parseDictionary(count, depth int) node {
	n := r.dictionaryNodes.allocateOne()
	n.count = count
	n.stored = r.readChunk()
	n.entries = r.parseEdge(depth)
	if count == 0 || n.entries.count == 0 {
		r.failf("dictionary has %d strings and %d entries", count, n.entries.count)
	}
	return n
}

func (n *dictionaryNode) load(r *Reader) bool { return n.codes != nil || r.err == nil && n.decode(r) }

func (n *dictionaryNode) decode(r *Reader) bool {
	codes := r.indexes.allocate(n.count)
	if !loadIntegers(r, n.stored, codes[1:]) {
		return false
	}
	codes[0] = codeNextEntry
	var previous, next, maximum uint32
	for position, code := range codes {
		index := code - codeFirstEntry
		if code == codePreviousEntry {
			index = previous
		}
		if code == codeNextEntry {
			index = next
			next++
		}
		codes[position] = index
		previous = index
		maximum = max(maximum, index)
	}
	if maximum >= n.entries.count {
		r.failf("dictionary has %d entries, but a code for entry %d", n.entries.count, maximum)
		return false
	}
	n.codes = codes
	n.bounds = r.indexes.allocateZeroed(2 * int(n.entries.count))
	return true
}

func (n *dictionaryNode) loadCodes(r *Reader) ([]uint32, int) {
	n.load(r)
	return n.codes, int(n.entries.count)
}

func (n *dictionaryNode) appendValue(r *Reader, dst []byte, index uint32) []byte {
	if !n.load(r) {
		return dst
	}
	code := n.codes[index]
	bounds := n.bounds[2*code:][:2]
	if bounds[0] > 0 {
		return appendBytes(dst, r.entries[bounds[0]:bounds[1]])
	}
	start := len(dst)
	dst = n.entries.node.appendValue(r, dst, code)
	if len(r.entries) < r.totalBytes {
		bounds[0] = uint32(len(r.entries))
		r.entries = appendBytes(r.entries, dst[start:])
		bounds[1] = uint32(len(r.entries))
	}
	return dst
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
	candidates := s.candidates.allocate(len(n.codes))
	for index, code := range n.codes {
		candidates[index] = entryCandidates[code]
	}
	return candidates
}

func (n *dictionaryNode) matchValue(s *search, index uint32, before states) states {
	code := n.codes[index]
	if n.results == nil {
		n.results = s.results.allocateZeroed(int(n.entries.count))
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
