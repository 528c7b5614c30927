package vfs

import (
	"errors"
	"fmt"
	"path/filepath"

	"ringlog/internal/envelope"
)

// TemporarySuffix ends the name of a file that WriteChecked has not finished.
const TemporarySuffix = ".tmp"

// ReplaceFile durably and atomically replaces the file at path. temporaryPath is in the same directory, and no
// concurrent writer uses it.
func ReplaceFile(fs FS, path, temporaryPath string, content []byte) error {
	file, err := fs.Create(temporaryPath)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(content, 0)
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		err = fs.Rename(temporaryPath, path)
	}
	if err != nil {
		return errors.Join(err, fs.Remove(temporaryPath))
	}
	return fs.SyncDirectory(filepath.Dir(path))
}

// WriteChecked replaces the file at path with version, data and their checksum.
func WriteChecked(fs FS, path string, version byte, data []byte) error {
	return ReplaceFile(fs, path, path+TemporarySuffix, envelope.Format{Version: version}.Wrap(data))
}

// ReadChecked returns the data of a file that WriteChecked wrote with version. The error of a damaged file
// wraps envelope.ErrCorrupt.
func ReadChecked(fs FS, path string, version byte) ([]byte, error) {
	content, err := fs.ReadFile(path)
	if err != nil {
		return nil, err
	}
	data, err := envelope.Format{Version: version}.Unwrap(content)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return data, nil
}
