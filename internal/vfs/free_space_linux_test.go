package vfs

import (
	"testing"

	"golang.org/x/sys/unix"
)

// virtiofs reports these sizes.
func TestBlocksAreCountedInFragments(t *testing.T) {
	if actual := getBlockUnit(&unix.Statfs_t{Bsize: 1 << 20, Frsize: 4096}); actual != 4096 {
		t.Errorf("expected a unit of 4096 bytes, actual %d", actual)
	}
}
