package diskcache

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"testing"
	"time"
)

// openCache returns a cache on a file system that has *spaceBytes beyond reservedBytes, the cache's own files included.
func openCache(t *testing.T, directory string, spaceBytes *int64) *Cache {
	c := &Cache{}
	opened, err := Open(Config{
		Directory: directory, GetFreeBytes: func(string) (int64, error) { return reservedBytes + *spaceBytes - c.usedBytes, nil },
	})
	if err != nil {
		t.Fatal(err)
	}
	c = opened
	return c
}

func hasObject(c *Cache, key string) bool { return c.Read(key, []Range{{0, make([]byte, 1)}}) == nil }

func checkFileCount(t *testing.T, c *Cache, expected int) {
	t.Helper()
	if entries, err := os.ReadDir(c.config.Directory); err != nil || len(entries) != expected {
		t.Errorf("expected %d files, actual %d and error %v", expected, len(entries), err)
	}
}

func TestReadReturnsExactlyTheWrittenBytes(t *testing.T) {
	c := openCache(t, t.TempDir(), new(int64(1<<30)))
	random, object := rand.New(rand.NewPCG(1, 0)), make([]byte, 3000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(object)
	isWritten := make([]bool, len(object))
	for range 2000 {
		start := random.IntN(len(object) - 40)
		end := start + 1 + random.IntN(40)
		if random.IntN(8) == 0 {
			c.Write("key", []Range{{int64(start), object[start:end]}}, time.Hour)
			copy(isWritten[start:], slices.Repeat([]bool{true}, end-start))
		}
		data := make([]byte, end-start)
		isHit := c.Read("key", []Range{{int64(start), data}}) == nil
		if isHit == slices.Contains(isWritten[start:end], false) || isHit && !bytes.Equal(data, object[start:end]) {
			t.Fatalf("range %d to %d: isHit is %t, written bytes are %v, data is %x", start, end, isHit, isWritten[start:end], data)
		}
	}
}

func TestCacheYieldsItsSpace(t *testing.T) {
	const objectBytes = 100 << 10
	spaceBytes := int64(objectBytes * 350 / spacePercent)
	c := openCache(t, t.TempDir(), &spaceBytes)
	for index := range 5 {
		c.Write(fmt.Sprint(index), []Range{{0, make([]byte, objectBytes)}}, time.Hour)
		if !hasObject(c, "0") {
			t.Fatalf("write %d evicted the most recently read object", index)
		}
	}
	checkFileCount(t, c, 3)
	spaceBytes = 0
	c.trim()
	c.Write("late", []Range{{0, []byte("x")}}, time.Hour)
	checkFileCount(t, c, 0)
}

func TestUnsearchedTenantDisplacesNeitherSearchedNorSmallOnes(t *testing.T) {
	c := openCache(t, t.TempDir(), new(int64(100*diskBlockBytes*100/spacePercent)))
	writeObjects := func(tenant string, count, blockCount int) {
		for index := range count {
			c.Write(fmt.Sprint("tenants/", tenant, "/", index), []Range{{0, make([]byte, blockCount*diskBlockBytes)}}, time.Hour)
		}
	}
	writeObjects("small", 1, 1)
	writeObjects("searched", 7, 10)
	hasObject(c, "tenants/searched/6")
	writeObjects("unsearched", 20, 10)
	for key, expected := range map[string]bool{"small/0": true, "searched/0": true, "unsearched/17": false, "unsearched/19": true} {
		if actual := c.files[fileKey{object: "tenants/" + key}] != nil; actual != expected {
			t.Errorf("the presence of %s is %t, expected %t", key, actual, expected)
		}
	}
	writeObjects("searched", 20, 10)
	if !hasObject(c, "tenants/small/0") || hasObject(c, "tenants/searched/0") || hasObject(c, "tenants/unsearched/19") {
		t.Errorf("expected only the small tenant and the newest searched objects, actual %v", c.files)
	}
}

func TestIdleDeletedAndOldFilesAreMisses(t *testing.T) {
	c := openCache(t, t.TempDir(), new(int64(1<<30)))
	c.Write("idle", []Range{{0, []byte("x")}}, -time.Second)
	c.Write("deleted", []Range{{0, []byte("x")}}, time.Hour)
	c.Write("old", []Range{{0, []byte("x")}}, time.Hour)
	c.trim()
	c.deleteFiles([]*cachedFile{c.files[fileKey{object: "deleted"}]})
	c.Write("deleted", []Range{{1, []byte("y")}}, time.Hour)
	if hasObject(c, "idle") || hasObject(c, "deleted") || !hasObject(c, "old") {
		t.Errorf("expected only the object old, actual %v", c.files)
	}
	checkFileCount(t, openCache(t, c.config.Directory, new(int64(1<<30))), 0)
}

func TestConcurrentEvictionsReturnNoOtherObject(t *testing.T) {
	c := openCache(t, t.TempDir(), new(int64(450*diskBlockBytes/spacePercent)))
	var group sync.WaitGroup
	for seed := range uint64(4) {
		group.Go(func() {
			random := rand.New(rand.NewPCG(seed, 0))
			for range 500 {
				key, offset, data := fmt.Sprint(random.IntN(8)), random.Int64N(4), make([]byte, 1)
				if c.Read(key, []Range{{offset, data}}) != nil {
					c.Write(key, []Range{{offset, []byte(key)}}, time.Hour)
				} else if string(data) != key {
					t.Errorf("expected %q, actual %q", key, data)
				}
			}
		})
	}
	group.Wait()
	checkFileCount(t, c, len(c.files))
}
