// Package stack spares a new goroutine the repeated growth of its stack.
//
// The runtime doubles a stack that overflows, at a cost for each frame on it. Growing it once, while it has few frames, is cheaper.
package stack

// frameBytes results in a stack of 16 KiB, the largest size that the runtime caches for each processor.
const frameBytes = 10 << 10

// Grow enlarges the stack of the calling goroutine, unless it has frameBytes to spare.
//
//go:noinline
func Grow() {
	var frame [frameBytes]byte
	retainFrame(&frame)
}

//go:noinline
func retainFrame(*[frameBytes]byte) {}

// GrowLarge is Grow for a stack of 64 KiB.
//
//go:noinline
func GrowLarge() {
	var frame [4][frameBytes]byte
	retainFrame(&frame[0])
}
