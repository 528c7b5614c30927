// Package atomicfile replaces small files atomically and durably. Unlike vfs.WriteChecked, it adds nothing to the
// content, which other programs read, and it allows concurrent writers.
package atomicfile

import (
	"crypto/rand"
	"os"
	"path/filepath"

	"ringlog/internal/vfs"
)

// Write replaces the file path with content, readable only by its owner. A reader, also after a crash, finds the old
// or the new content. Missing parent directories are created.
func Write(path string, content []byte) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return vfs.ReplaceFile(vfs.OS{}, path, path+"."+rand.Text()+vfs.TemporarySuffix, content)
}
