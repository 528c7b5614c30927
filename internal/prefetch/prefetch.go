// Package prefetch starts to load memory into the CPU cache, for code whose next accesses the processor cannot predict.
package prefetch

import "unsafe"

// LoadElement starts to load the element of values at index, if that exists.
func LoadElement[Value any](values []Value, index uint32) {
	if int(index) < len(values) {
		LoadElements(values[index : index+1])
	}
}

// LoadElements starts to load values.
func LoadElements[Value any](values []Value) {
	LoadBytes(unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(values))), uintptr(len(values))*unsafe.Sizeof(values[0])))
}
