//go:build !purego

//nolint:unused // The assembly uses the constants and fields.
package fastlz

import "math/bits"

// An anchor is the start of a word, or the end of one that two separators follow. Its window is the vector that starts
// backwardBytes before it. Each window is compared with that of the last anchor whose first hashBytes had the same hash.
const (
	backwardBytes = 24
	forwardBytes  = vectorBytes - backwardBytes
	hashBytes     = 6
	maxTableBits  = 16
	// A match has at least minMatchBytes, and ends at least minAdvanceBytes after all earlier ones.
	minMatchBytes   = 6
	minAdvanceBytes = 4
	// minOffset lets the decoder copy 32 bytes at a time.
	minOffset = 32
	// resumeBytes is the distance before the end of a long match from which anchors are used again.
	resumeBytes = 16

	// batchBytes is small enough for the results of each pass to stay in the CPU's first cache.
	batchBytes = 4096
	// maxVectorAnchors is the most anchors that one vector of data supplies.
	maxVectorAnchors = 32
	laneCount        = vectorBytes / 4
	batchCapacity    = batchBytes/vectorBytes*maxVectorAnchors + 2*laneCount
)

// matchList holds matches with ascending ends. They may overlap.
type matchList struct {
	starts, ends, offsets [batchCapacity]uint32
	count                 int
}

type matcher struct {
	// table maps a hash to the start of a window.
	table [1 << maxTableBits]uint32
	// anchors holds the start of each window, relative to batchStart.
	anchors [batchCapacity]uint16

	// The following arrays have an element for each anchor. differences has a bit for each byte of the window.
	differences         [batchCapacity]uint64
	windows, candidates [batchCapacity]uint32
	// extensions holds the number of equal bytes after the window. It is all zero between batches.
	extensions [batchCapacity]uint32

	matches   matchList
	hashShift int
	// maxEnd is the greatest end of a match so far.
	maxEnd uint32
	// batchStart is the first possible window of the batch, and resumeStart that after the last long match.
	batchStart, resumeStart int
}

func (m *matcher) resetTable(dataBytes int) {
	tableBits := min(bits.Len(uint(dataBytes/4)|1), maxTableBits)
	clear(m.table[:1<<tableBits])
	m.hashShift = 64 - tableBits
	m.batchStart, m.resumeStart, m.maxEnd = 0, 0, 0
}

// findMatches sets m.matches to those of the next batch, and reports whether there was a batch. No match covers the last
// vectorBytes of data, so that the kernels can load a vector at the end of any.
func (m *matcher) findMatches(data []byte) bool {
	lastWindow := len(data) - 2*vectorBytes
	if m.batchStart > lastWindow {
		return false
	}
	vectorCount := min((lastWindow-m.batchStart)/vectorBytes+1, batchBytes/vectorBytes)
	count := findAnchors(&m.anchors, data[m.batchStart+backwardBytes:][:vectorCount*vectorBytes])
	for count > 0 && m.batchStart+int(m.anchors[count-1]) > lastWindow {
		count--
	}
	m.matches.count = 0
	if count > 0 {
		findCandidates(m, &data[0], count)
		compareWindows(m, &data[0], count, lastWindow)
		selectMatches(m, count)
		removeCoveredMatches(&m.matches)
	}
	m.batchStart = max(m.batchStart+batchBytes, m.resumeStart)
	return true
}

// findAnchors lists the anchors of text, whose length is a positive multiple of vectorBytes, and returns their number.
//
//go:noescape
func findAnchors(anchors *[batchCapacity]uint16, text []byte) int

// findCandidates adds the window of each anchor to m.table. Its candidate is the window that it replaces.
//
//go:noescape
func findCandidates(m *matcher, data *byte, anchorCount int)

// compareWindows compares each window with its candidate. It extends a match that reaches the end of its window, and gives
// the anchors inside no match.
//
//go:noescape
func compareWindows(m *matcher, data *byte, anchorCount, lastWindow int)

// selectMatches sets m.matches to the comparisons that satisfy minMatchBytes, minAdvanceBytes and minOffset.
//
//go:noescape
func selectMatches(m *matcher, anchorCount int)

// removeCoveredMatches removes each match that adds nothing to its two neighbors.
//
//go:noescape
func removeCoveredMatches(m *matchList)

// byteIndexes is a vector in which each byte is its own index.
var byteIndexes = func() (indexes [vectorBytes]byte) {
	for index := range indexes {
		indexes[index] = byte(index)
	}
	return indexes
}()
