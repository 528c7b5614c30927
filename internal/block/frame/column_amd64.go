//go:build !purego

package frame

import "golang.org/x/sys/cpu"

// vectorValues is the number of values that one iteration of the assembly handles.
const vectorValues = 16

// addPlane adds plane[i]<<shift to each values[i].
func addPlane[Value Integer](values []Value, plane []byte, shift int) {
	count := 0
	if cpu.X86.HasAVX2 && len(values) >= vectorValues {
		switch typed := any(&values[0]).(type) {
		case *uint32:
			count = len(values) &^ (vectorValues - 1)
			addPlane32AVX2(typed, plane[:count], shift)
		case *int64:
			count = len(values) &^ (vectorValues - 1)
			addPlane64AVX2(typed, plane[:count], shift)
		}
	}
	addPlanePortable(values[count:], plane[count:], shift)
}

// The length of plane is a positive multiple of vectorValues.
//
//go:noescape
func addPlane32AVX2(values *uint32, plane []byte, shift int)

//go:noescape
func addPlane64AVX2(values *int64, plane []byte, shift int)
