package frame

// Resize returns a slice of the given length with unspecified content. It reuses the memory of buffer if possible.
func Resize[Element any](buffer []Element, length int) []Element {
	if length <= cap(buffer) {
		return buffer[:length]
	}
	if buffer == nil {
		return make([]Element, length)
	}
	// A buffer that is reused gets spare capacity, so that slightly larger inputs do not reallocate it.
	return make([]Element, length, length+length/8)
}

// ResizeZeroed is Resize, and sets every element to its zero value.
func ResizeZeroed[Element any](buffer []Element, length int) []Element {
	buffer = Resize(buffer, length)
	clear(buffer)
	return buffer
}

// Fill sets all values by copying, which is vectorized.
func Fill[Value any](values []Value, value Value) {
	const initialCount = 16
	for i := range values[:min(len(values), initialCount)] {
		values[i] = value
	}
	for count := initialCount; count < len(values); count *= 2 {
		copy(values[count:], values[:count])
	}
}
