package fairqueue

// heapIndex is embedded in the elements of an indexedHeap.
type heapIndex struct{ index int }

func (h *heapIndex) setIndex(index int) { h.index = index }

type heapElement[T any] interface {
	isBefore(other T) bool
	setIndex(index int)
}

// indexedHeap implements heap.Interface for elements that know their own index, as heap.Fix and heap.Remove need.
type indexedHeap[T heapElement[T]] []T

func (h indexedHeap[T]) Len() int           { return len(h) }
func (h indexedHeap[T]) Less(i, j int) bool { return h[i].isBefore(h[j]) }

func (h indexedHeap[T]) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].setIndex(i)
	h[j].setIndex(j)
}

func (h *indexedHeap[T]) Push(value any) {
	element := value.(T)
	element.setIndex(len(*h))
	*h = append(*h, element)
}

func (h *indexedHeap[T]) Pop() any {
	last := len(*h) - 1
	element := (*h)[last]
	clear((*h)[last:])
	*h = (*h)[:last]
	return element
}
