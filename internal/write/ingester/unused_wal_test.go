package ingester

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"ringlog/internal/require"
)

// A file in the path fails as a directory of another user does, also for root.
func TestUnusableDirectoryHasNoWALToErase(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	require.NoError(t, EraseUnusedWAL(t.Context(), filepath.Join(path, "data"), "cluster", slog.New(slog.DiscardHandler)))
}

func TestErasureOfAnUnusedWALTruncatesItsFreeFiles(t *testing.T) {
	disk, err := OpenDisk(t.TempDir())
	require.NoError(t, err)
	require.NoError(t, disk.Close())
	require.NoError(t, os.MkdirAll(disk.getWALDirectory(), 0o700))
	path := filepath.Join(disk.getWALDirectory(), "0000000000000001.free")
	require.NoError(t, os.WriteFile(path, []byte("secret"), 0o600))
	require.NoError(t, EraseUnusedWAL(t.Context(), disk.directory, disk.GetIdentity().ClusterID, slog.New(slog.DiscardHandler)))
	require.Equal(t, "", string(require.Value(os.ReadFile(path))))
}
