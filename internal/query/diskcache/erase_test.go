package diskcache

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestFileWhoseRemovalFailedIsRemovedLater(t *testing.T) {
	for name, repeatRemoval := range map[string]func(*Cache) error{
		"erasure": func(c *Cache) error { return c.EraseObjects(func(string) bool { return false }) },
		"trim":    func(c *Cache) error { c.trim(); return nil },
	} {
		t.Run(name, func(t *testing.T) {
			c := openCache(t, t.TempDir(), new(int64(1<<30)))
			c.Write("evicted", []Range{{0, []byte("x")}}, time.Hour)
			c.Write("kept", []Range{{0, []byte("x")}}, time.Hour)
			// os.Remove fails for a directory that is not empty.
			path := c.files[fileKey{object: "evicted"}].path
			child := filepath.Join(path, "child")
			if err := errors.Join(os.Remove(path), os.MkdirAll(child, 0o700)); err != nil {
				t.Fatal(err)
			}
			c.Remove("evicted")
			if c.EraseObjects(func(string) bool { return false }) == nil {
				t.Error("EraseObjects succeeded although a file of an evicted object remains")
			}
			if err := errors.Join(os.Remove(child), repeatRemoval(c)); err != nil {
				t.Fatal(err)
			}
			checkFileCount(t, c, 1)
			if !hasObject(c, "kept") {
				t.Error("the object that was not selected is a miss")
			}
		})
	}
}
