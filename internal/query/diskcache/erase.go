package diskcache

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"ringlog/internal/vfs"
)

// EraseObjects is Remove for each key that isSelected, but returns nil only if their files, and those of all evicted objects, are deleted.
func (c *Cache) EraseObjects(isSelected func(key string) bool) error {
	if c == nil {
		return nil
	}
	c.mutex.Lock()
	for key, cached := range c.files {
		if isSelected(key.object) {
			c.unlistFile(cached)
		}
	}
	c.mutex.Unlock()
	if err := c.deleteUnlistedFiles(); err != nil {
		return fmt.Errorf("erase the disk cache: %w", err)
	}
	return nil
}

// deleteUnlistedFiles may also delete the new file of a running Write, whose next read is then a miss.
func (c *Cache) deleteUnlistedFiles() error {
	return c.runDeletion(func() error {
		entries, err := os.ReadDir(c.config.Directory)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		unlisted := map[string]bool{}
		for _, entry := range entries {
			unlisted[filepath.Join(c.config.Directory, entry.Name())] = true
		}
		c.mutex.Lock()
		for _, cached := range c.files {
			delete(unlisted, cached.path)
		}
		c.mutex.Unlock()
		return removeFiles(slices.Collect(maps.Keys(unlisted)))
	})
}

// ClearDirectory deletes the files that remain in directory after Open has failed.
func ClearDirectory(directory string) error {
	entries, err := os.ReadDir(directory)
	if vfs.IsUnreachable(err) {
		return nil
	}
	for _, entry := range entries {
		err = errors.Join(err, os.RemoveAll(filepath.Join(directory, entry.Name())))
	}
	return err
}
