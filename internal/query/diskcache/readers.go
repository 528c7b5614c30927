package diskcache

import (
	"os"
	"slices"
)

// A scan makes several small reads for each block, and opening a file in a new goroutine costs more than such a read. So the
// files that were read last stay open until the next trim, and a read first tries readFromPageCache, which needs no timeout.

// maxReaders bounds the descriptors that stay open.
const maxReaders = 32

// FindPresent returns the bit 1<<i for each i below count, which is at most 32, if the cache has the range that locate(i) returns.
func (c *Cache) FindPresent(key string, count int, locate func(index int) (offset, length int64)) (present uint32) {
	if c == nil || c.disk.overdueCount.Load() > 0 {
		return 0
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, file := range listFileKeys(key) {
		cached := c.files[file]
		for index := 0; cached != nil && index < count; index++ {
			if offset, length := locate(index); present>>index&1 == 0 && length > 0 && cached.ranges.contains(interval{offset, offset + length}) {
				present |= 1 << index
			}
		}
	}
	return present
}

// keepReader makes file the reader of cached, or else closes it.
func (c *Cache) keepReader(cached *cachedFile, file *os.File) error {
	c.mutex.Lock()
	if cached.reader != nil || c.files[cached.key] != cached {
		c.mutex.Unlock()
		return file.Close()
	}
	defer c.mutex.Unlock()
	if len(c.opened) == maxReaders {
		c.closeReader(c.opened[0])
	}
	cached.reader, c.opened = file, append(c.opened, cached)
	return nil
}

// closeReader requires c.mutex. The last close of a deleted file waits for the disk, so the caller does not wait for it.
func (c *Cache) closeReader(cached *cachedFile) {
	if cached.reader != nil {
		go cached.reader.Close() //nolint:errcheck // Nothing was written.
		cached.reader = nil
		c.opened = slices.DeleteFunc(c.opened, func(other *cachedFile) bool { return other == cached })
	}
}
