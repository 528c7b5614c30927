//go:build !amd64 || purego

package frame

// addPlane adds plane[i]<<shift to each values[i].
func addPlane[Value Integer](values []Value, plane []byte, shift int) {
	addPlanePortable(values, plane, shift)
}
