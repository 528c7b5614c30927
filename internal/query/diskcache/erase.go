package diskcache

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
)

// EraseObjects is Remove for each key that isSelected, but returns nil only if their files are deleted.
func (c *Cache) EraseObjects(isSelected func(key string) bool) error {
	if c == nil {
		return nil
	}
	c.mutex.Lock()
	erased := c.undeleted
	c.undeleted = nil
	for key, cached := range c.files {
		if isSelected(key) {
			c.unlistFile(cached)
			erased = append(erased, cached)
		}
	}
	c.mutex.Unlock()
	err := c.disk.runOperation(func(*operation) error {
		for _, cached := range erased {
			if err := os.Remove(cached.path); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
		return nil
	})
	if err == nil {
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.undeleted = append(c.undeleted, erased...)
	return fmt.Errorf("erase the disk cache: %w", err)
}
