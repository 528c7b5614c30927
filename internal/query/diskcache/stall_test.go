//go:build unix

package diskcache

import (
	"errors"
	"os"
	"syscall"
	"testing"
	"time"

	"ringlog/internal/slowtest"
)

// stallFile replaces the file of key with a named pipe, whose opening blocks until the returned function is called.
func stallFile(t *testing.T, c *Cache, key string) (resume func()) {
	path := c.files[fileKey{object: key}].path
	link := t.TempDir() + "/pipe"
	if err := errors.Join(os.Remove(path), syscall.Mkfifo(path, 0o600), os.Link(path, link)); err != nil {
		t.Fatal(err)
	}
	return func() {
		pipe, err := os.OpenFile(link, os.O_RDWR, 0)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = pipe.Close() })
	}
}

func TestStalledDiskIsAMissAndRecovers(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, access := range map[string]func(*Cache){
		"read":  func(c *Cache) { hasObject(c, "stalled") },
		"write": func(c *Cache) { c.Write("stalled", []Range{{1, []byte("y")}}, time.Hour) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := openCache(t, t.TempDir(), new(int64(1<<30)))
			c.Write("stalled", []Range{{0, []byte("x")}}, time.Hour)
			c.Write("intact", []Range{{0, []byte("x")}}, time.Hour)
			resume := stallFile(t, c, "stalled")
			done := make(chan struct{})
			go func() {
				defer close(done)
				for range 4 * maxOpenFiles {
					access(c)
				}
			}()
			select {
			case <-done:
			case <-time.After(30 * time.Second):
				t.Error("the calls wait for the disk")
			}
			resume()
			for deadline := time.Now().Add(time.Minute); !hasObject(c, "intact"); time.Sleep(time.Millisecond) {
				if time.Now().After(deadline) {
					t.Fatal("the cache stays disabled after the stall")
				}
			}
			if hasObject(c, "stalled") {
				t.Error("the stalled object is a hit")
			}
		})
	}
}
