package diskcache

import (
	"os"
	"path/filepath"
	"testing"

	"ringlog/internal/require"
)

// The directory may be a mount point, which cannot be removed.
func TestRemovalOfAnUnopenedCacheKeepsItsDirectory(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "object"), []byte("secret"), 0o600))
	require.NoError(t, ClearDirectory(directory))
	if entries, err := os.ReadDir(directory); err != nil || len(entries) > 0 {
		t.Errorf("expected an empty directory, actual %v and error %v", entries, err)
	}
}
