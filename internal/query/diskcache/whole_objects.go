package diskcache

import "time"

// ReadAll returns the range of an object that begins at offset 0, or nil.
func (c *Cache) ReadAll(key string) []byte {
	if c == nil {
		return nil
	}
	var size int64
	c.mutex.Lock()
	if cached := c.files[fileKey{object: key}]; cached != nil && len(cached.ranges) > 0 {
		size = cached.ranges[0].end
	}
	c.mutex.Unlock()
	data := make([]byte, size)
	if len(c.Peek(key, []Range{{Data: data}})) > 0 {
		return nil
	}
	return data
}

// RestartIdleTimeout keeps an object for another idle timeout, unless the cache needs its space.
func (c *Cache) RestartIdleTimeout(key string) {
	if c == nil {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if cached := c.files[fileKey{object: key}]; cached != nil {
		cached.usedAt = time.Now()
	}
}
