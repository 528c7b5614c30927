// Package vfs is the file system interface of the write-ahead log and the replica state, so that tests can simulate
// power loss and I/O errors.
package vfs

import (
	"errors"
	"io"
	"path/filepath"
)

// ErrFileLost means that another program has deleted, replaced or truncated a file.
var ErrFileLost = errors.New("the file was deleted, replaced or truncated")

// File is an open file.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	// Sync makes the content durable. The name is durable after FS.SyncDirectory.
	Sync() error
}

// FS is a file system. Operations on a missing file return an error that matches fs.ErrNotExist.
type FS interface {
	// Create creates or truncates a file, and opens it for reading and writing.
	Create(path string) (File, error)
	// Open opens an existing file for reading and writing.
	Open(path string) (File, error)
	// CheckFile returns ErrFileLost unless path names a file of at least minBytes, which is file if that is not nil.
	CheckFile(path string, file File, minBytes int64) error
	ReadFile(path string) ([]byte, error)
	Rename(oldPath, newPath string) error
	Remove(path string) error
	// ListDirectory returns the sorted names of the entries of a directory.
	ListDirectory(path string) ([]string, error)
	// MakeDirectory durably creates a directory, if it is missing, in an existing parent.
	MakeDirectory(path string) error
	SyncDirectory(path string) error
}

// RequireFiles returns ErrFileLost unless directory has a file for each of names. It does not list the directory,
// since a listing may omit a file that is being replaced.
func RequireFiles(fs FS, directory string, names ...string) error {
	for _, name := range names {
		if err := fs.CheckFile(filepath.Join(directory, name), nil, 0); err != nil {
			return err
		}
	}
	return nil
}
