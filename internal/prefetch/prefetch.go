// Package prefetch starts to load memory into the CPU cache, for code whose next accesses the processor cannot predict.
package prefetch

import "unsafe"

// LoadElement starts to load the element of values at index, if that exists.
func LoadElement[Value any](values []Value, index uint32) {
	if int(index) < len(values) {
		LoadBytes(unsafe.Slice((*byte)(unsafe.Pointer(&values[index])), unsafe.Sizeof(values[index])))
	}
}
