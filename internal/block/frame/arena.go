package frame

// Arena is a stack allocator. Its slices are never nil, are not zeroed, and stay valid when it grows.
type Arena[Element any] struct {
	buffer []Element
	used   int
}

// Allocate returns count elements with unspecified content.
func (a *Arena[Element]) Allocate(count int) []Element {
	a.used += count
	if a.used >= len(a.buffer) {
		a.buffer = make([]Element, a.used+a.used/2+1)
	}
	return a.buffer[a.used-count : a.used : a.used]
}

// AllocateZeroed returns count zero elements.
func (a *Arena[Element]) AllocateZeroed(count int) []Element {
	elements := a.Allocate(count)
	clear(elements)
	return elements
}

// AllocateOne returns one zero element.
func (a *Arena[Element]) AllocateOne() *Element { return &a.AllocateZeroed(1)[0] }

// Len returns the number of allocated elements.
func (a *Arena[Element]) Len() int { return a.used }

// Release frees all that was allocated since Len returned length.
func (a *Arena[Element]) Release(length int) { a.used = length }
