package ingester

import (
	"log/slog"
	"testing"

	"ringlog/internal/replica"
	"ringlog/internal/require"
	"ringlog/internal/ring"
	"ringlog/internal/vfs"
	"ringlog/internal/wal"
)

// readHookFS calls beforeRead in each ReadAt of a file that Open has returned.
type readHookFS struct {
	vfs.OS
	beforeRead func()
}

type readHookFile struct {
	vfs.File
	fs *readHookFS
}

func (f *readHookFS) Open(path string) (vfs.File, error) {
	file, err := f.OS.Open(path)
	return readHookFile{file, f}, err
}

func (f readHookFile) ReadAt(dst []byte, offset int64) (int, error) {
	f.fs.beforeRead()
	return f.File.ReadAt(dst, offset)
}

func TestReadOfARecordIsADiskFaultOnlyWhileItIsStalled(t *testing.T) {
	disk, fs := &Disk{directory: t.TempDir()}, &readHookFS{beforeRead: func() {}}
	writeSyntheticWAL(t, disk.directory, []ring.Partition{{ID: 1}}, 1)
	var record replica.Record
	log, _, err := wal.Open(wal.Config{FS: fs, Directory: disk.getWALDirectory(), SegmentBytes: 32 << 10, Logger: slog.Default()},
		func(_ []byte, location wal.Location) error {
			record.Location = location
			return nil
		})
	require.NoError(t, err)
	defer log.Close()
	p := &partition{ingester: &Ingester{config: Config{Disk: disk}, log: log}}
	runStallChecks := func() {
		for range maxStalledChecks + 1 {
			disk.checkStalls()
		}
	}
	require.NoError(t, p.verifyRecord(&record))
	runStallChecks()
	require.NoError(t, disk.GetFault())

	fs.beforeRead = runStallChecks
	require.NoError(t, p.verifyRecord(&record))
	require.ErrorIs(t, disk.GetFault(), errStalledRead)
}
