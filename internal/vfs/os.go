package vfs

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
)

// OS is the file system of the operating system.
type OS struct{}

// Create implements FS.
func (OS) Create(path string) (File, error) { return openFile(path, os.O_CREATE|os.O_TRUNC) }

// Open implements FS.
func (OS) Open(path string) (File, error) { return openFile(path, 0) }

func openFile(path string, flags int) (File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|flags, 0o600)
	if err != nil {
		return nil, err
	}
	return osFile{file}, nil
}

type osFile struct{ *os.File }

// fileStatus is the part of a file's attributes that CheckFile needs.
type fileStatus struct {
	device, inode uint64
	size          int64
}

func statOpenFile(file syscall.Conn) (status fileStatus, err error) {
	err = withDescriptor(file, func(descriptor int) (err error) {
		status, err = statDescriptor(descriptor)
		return err
	})
	return status, err
}

// withDescriptor keeps file open while it calls action.
func withDescriptor(file syscall.Conn, action func(descriptor int) error) error {
	connection, err := file.SyscallConn()
	if err != nil {
		return err
	}
	var actionErr error
	if err := connection.Control(func(descriptor uintptr) { actionErr = action(int(descriptor)) }); err != nil {
		return err
	}
	return actionErr
}

// CheckFile implements FS.
func (OS) CheckFile(path string, file File, minBytes int64) error {
	named, err := statPath(path)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("stat %s: %w", path, err)
	}
	isLost := err != nil || named.size < minBytes
	if !isLost && file != nil {
		opened, err := statOpenFile(file.(syscall.Conn))
		if err != nil {
			return err
		}
		isLost = opened.device != named.device || opened.inode != named.inode
	}
	if isLost {
		return fmt.Errorf("%s: %w", path, ErrFileLost)
	}
	return nil
}

// ReadFile implements FS.
func (OS) ReadFile(path string) ([]byte, error) { return os.ReadFile(path) }

// Rename implements FS.
func (OS) Rename(oldPath, newPath string) error { return os.Rename(oldPath, newPath) }

// Remove implements FS.
func (OS) Remove(path string) error { return os.Remove(path) }

// ListDirectory implements FS.
func (OS) ListDirectory(path string) ([]string, error) {
	entries, err := os.ReadDir(path)
	names := make([]string, len(entries))
	for i, entry := range entries {
		names[i] = entry.Name()
	}
	return names, err
}

// MakeDirectory implements FS.
func (o OS) MakeDirectory(path string) error {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return o.SyncDirectory(filepath.Dir(path))
}

// SyncDirectory implements FS.
func (OS) SyncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
