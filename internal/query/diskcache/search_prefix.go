package diskcache

import (
	"time"

	"ringlog/internal/block"
)

// An object that this node has built has a second file, with a copy of its block.SearchPrefix. The cache evicts that file last.
// The copy costs about a tenth more space, and in return no part of a file is ever freed while it is read.

// maxWholePrefixBytes is the size up to which an object is not worth two files. Searches read such an object in one range.
const maxWholePrefixBytes = 128 << 10

// WriteObject is Write for the whole of an object and for its prefix, which may be the zero value.
func (c *Cache) WriteObject(key string, data []byte, prefix block.SearchPrefix, idleTimeout time.Duration) {
	whole := []Range{{Data: data}}
	if len(prefix.Extents) == 0 {
		c.Write(key, whole, idleTimeout)
		return
	}
	ranges := whole
	if len(data) > maxWholePrefixBytes {
		c.Write(key, whole, idleTimeout)
		ranges = nil
		for _, extent := range prefix.Extents {
			rest := data[extent.Offset:]
			ranges = append(ranges, Range{extent.Offset, rest[:min(extent.Length, int64(len(rest)))]})
		}
	}
	sketches := Range{int64(len(data)), prefix.Sketches}
	c.writeFile(fileKey{key, true}, append(ranges, sketches), sketches.getInterval(), idleTimeout)
}

// ReadSketches returns the block.SearchPrefix.Sketches of an object, or nil. It is for searches, as Read is.
func (c *Cache) ReadSketches(key string) []byte {
	if c == nil {
		return nil
	}
	var location interval
	c.mutex.Lock()
	if cached := c.files[fileKey{key, true}]; cached != nil {
		location = cached.sketches
	}
	c.mutex.Unlock()
	if location.start == location.end {
		return nil
	}
	sketches := Range{location.start, make([]byte, location.end-location.start)}
	if len(c.readFile(fileKey{key, true}, []Range{sketches}, true)) > 0 {
		return nil
	}
	return sketches.Data
}
