package vfs

import "golang.org/x/sys/unix"

// GetFreeBytes returns the space that this process may still use on the file system that holds path.
func GetFreeBytes(path string) (int64, error) {
	var info unix.Statfs_t
	err := unix.Statfs(path, &info)
	return int64(info.Bavail * getBlockUnit(&info)), err
}
