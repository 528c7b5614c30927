package frame

import (
	"bytes"
	"unsafe"
)

// FindFlag returns the first index from start on at which flags has value, or len(flags). It is vectorized.
func FindFlag(flags []bool, start int, value bool) int {
	if start == len(flags) || flags[start] == value {
		return start
	}
	var stored byte
	if value {
		stored = 1
	}
	offset := bytes.IndexByte(unsafe.Slice((*byte)(unsafe.Pointer(&flags[start])), len(flags)-start), stored)
	if offset < 0 {
		return len(flags)
	}
	return start + offset
}
