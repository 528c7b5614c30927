package vfs

import (
	"fmt"

	"golang.org/x/sys/unix"

	"ringlog/internal/sched"
)

// Sync uses fdatasync, which skips the journal commit when a write changed only timestamps.
func (f osFile) Sync() error { return withDescriptor(f, sched.SyncData) }

func statPath(path string) (fileStatus, error) { return statWithoutTimes(unix.AT_FDCWD, path, 0) }

func statDescriptor(descriptor int) (fileStatus, error) {
	return statWithoutTimes(descriptor, "", unix.AT_EMPTY_PATH)
}

// statWithoutTimes runs at each commit of the WAL. After a query of a file's times, Linux gives the next write a
// fine-grained timestamp, which costs a journal update.
func statWithoutTimes(descriptor int, path string, flags int) (fileStatus, error) {
	var info unix.Statx_t
	err := unix.Statx(descriptor, path, flags, unix.STATX_INO|unix.STATX_SIZE, &info)
	return fileStatus{device: unix.Mkdev(info.Dev_major, info.Dev_minor), inode: info.Ino, size: int64(info.Size)}, err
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

// getBlockUnit returns the unit of the block counts. Bsize is the preferred size of a transfer, which may be far larger.
func getBlockUnit(info *unix.Statfs_t) uint64 { return uint64(info.Frsize) }
