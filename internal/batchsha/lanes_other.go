//go:build !amd64 || purego

package batchsha

// hashInLanes returns false, since this platform has no vector code.
func (b *Batch) hashInLanes() bool { return false }
