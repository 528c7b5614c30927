package vfs

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// Sync uses fdatasync, which skips the journal commit when a write changed only timestamps.
func (f osFile) Sync() error {
	connection, err := f.SyscallConn()
	if err != nil {
		return err
	}
	var syncErr error
	if err := connection.Control(func(descriptor uintptr) { syncErr = unix.Fdatasync(int(descriptor)) }); err != nil {
		return err
	}
	return syncErr
}

// GetFileIdentity returns the inode number and birth time of path. A copy of the file has another identity. On a file
// system without birth times, the identity also changes with the file's content or attributes.
func GetFileIdentity(path string) (string, error) {
	var info unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME|unix.STATX_CTIME, &info); err != nil {
		return "", fmt.Errorf("statx %s: %w", path, err)
	}
	return formatIdentity(&info), nil
}

// formatIdentity needs a time that no program can set, since a copy may reuse the inode number of a deleted file.
func formatIdentity(info *unix.Statx_t) string {
	timestamp := info.Btime
	if info.Mask&unix.STATX_BTIME == 0 {
		timestamp = info.Ctime
	}
	return fmt.Sprintf("%d@%d.%09d", info.Ino, timestamp.Sec, timestamp.Nsec)
}
