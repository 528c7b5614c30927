package vfs

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// GetFileIdentity returns the inode number and birth time of path. A copy of the file has another identity.
func GetFileIdentity(path string) (string, error) {
	var info unix.Stat_t
	if err := unix.Stat(path, &info); err != nil {
		return "", fmt.Errorf("stat %s: %w", path, err)
	}
	return fmt.Sprintf("%d@%d.%09d", info.Ino, info.Btim.Sec, info.Btim.Nsec), nil
}

func statPath(path string) (fileStatus, error) {
	var info unix.Stat_t
	err := unix.Stat(path, &info)
	return newFileStatus(&info), err
}

func statDescriptor(descriptor int) (fileStatus, error) {
	var info unix.Stat_t
	err := unix.Fstat(descriptor, &info)
	return newFileStatus(&info), err
}

func newFileStatus(info *unix.Stat_t) fileStatus {
	return fileStatus{device: uint64(info.Dev), inode: info.Ino, size: info.Size}
}

// getBlockUnit returns the unit of the block counts.
func getBlockUnit(info *unix.Statfs_t) uint64 { return uint64(info.Bsize) }
