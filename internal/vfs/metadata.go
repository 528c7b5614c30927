package vfs

import (
	"fmt"
	"time"

	"golang.org/x/sys/unix"
)

// Metadata is what shows that another program has rewritten a file.
type Metadata struct {
	Inode uint64
	// A write sets both times. A program can set ModificationTime, which moves ChangeTime to the present.
	ModificationTime, ChangeTime time.Time
}

// GetMetadata returns the metadata of path.
func GetMetadata(path string) (Metadata, error) {
	var info unix.Stat_t
	if err := unix.Stat(path, &info); err != nil {
		return Metadata{}, fmt.Errorf("stat %s: %w", path, err)
	}
	return Metadata{Inode: info.Ino, ModificationTime: time.Unix(info.Mtim.Unix()), ChangeTime: time.Unix(info.Ctim.Unix())}, nil
}

// maxTimestampSkew allows for a file system that reads the clock once for each time of a write.
const maxTimestampSkew = time.Millisecond

// WasChangedAfterWrite reports whether the file's times, owner or mode were set after its last write.
func (m Metadata) WasChangedAfterWrite() bool {
	return m.ChangeTime.Sub(m.ModificationTime).Abs() > maxTimestampSkew
}
