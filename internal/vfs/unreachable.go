package vfs

import (
	"errors"
	"io/fs"
	"syscall"
)

// IsUnreachable reports whether err means that a path is missing, or that this process's user cannot use it.
func IsUnreachable(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.ENOTDIR)
}
