package block

import (
	"bytes"
	"encoding/binary"
)

// heapItem orders a cursor by rank, and then by key.
type heapItem struct {
	rank   int64
	key    []byte
	cursor *cursor
}

// orderByKey returns the item that orders c by stream key. Its rank is the first 8 bytes of the key.
func orderByKey(c *cursor) heapItem {
	var prefix [8]byte
	copy(prefix[:], c.key)
	return heapItem{int64(binary.BigEndian.Uint64(prefix[:]) ^ 1<<63), c.key, c}
}

func orderByTimestamp(c *cursor) heapItem { return heapItem{rank: c.timestamp, cursor: c} }

func (a *heapItem) isLess(b *heapItem) bool {
	return a.rank < b.rank || a.rank == b.rank && bytes.Compare(a.key, b.key) < 0
}

// cursorHeap is a binary min-heap. Unlike container/heap, it neither allocates nor calls through an interface.
type cursorHeap []heapItem

func (h *cursorHeap) push(item heapItem) {
	*h = append(*h, item)
	h.siftUp(len(*h)-1, item)
}

func (h *cursorHeap) pop() *cursor {
	top, last := (*h)[0].cursor, (*h)[len(*h)-1]
	if *h = (*h)[:len(*h)-1]; len(*h) > 0 {
		h.replaceTop(last)
	}
	return top
}

// replaceTop moves the gap at the root down to a leaf and item up from there, which takes about half the
// comparisons of sifting item down.
func (h cursorHeap) replaceTop(item heapItem) {
	index := 0
	for child := 1; child < len(h); child = 2*index + 1 {
		if child+1 < len(h) && h[child+1].isLess(&h[child]) {
			child++
		}
		h[index], index = h[child], child
	}
	h.siftUp(index, item)
}

func (h cursorHeap) siftUp(index int, item heapItem) {
	for index > 0 && item.isLess(&h[(index-1)/2]) {
		h[index], index = h[(index-1)/2], (index-1)/2
	}
	h[index] = item
}

// getSecondRank returns the smallest rank below the root. The heap must have at least two items.
func (h cursorHeap) getSecondRank() int64 {
	if len(h) > 2 {
		return min(h[1].rank, h[2].rank)
	}
	return h[1].rank
}
