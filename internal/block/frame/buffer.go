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

// AppendShort is append. For a short value it copies a fixed length, which avoids a call and its branches, and thus may
// overwrite spare capacity of dst.
func AppendShort(dst, value []byte) []byte {
	const copyBytes = 32
	if length := len(dst); len(value) <= copyBytes && cap(value) >= copyBytes && cap(dst)-length >= copyBytes {
		// The compiler copies a larger array through the stack.
		source, target := (*[copyBytes]byte)(value[:copyBytes]), (*[copyBytes]byte)(dst[length:length+copyBytes])
		*(*[16]byte)(target[:]) = [16]byte(source[:])
		*(*[16]byte)(target[16:]) = [16]byte(source[16:])
		return dst[:length+len(value)]
	}
	return append(dst, value...)
}
