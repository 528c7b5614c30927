package diskcache

// RemoveIf forgets the objects whose keys satisfy isRemoved, and deletes their files.
func (c *Cache) RemoveIf(isRemoved func(key string) bool) {
	if c == nil {
		return
	}
	var removed []*cachedFile
	c.mutex.Lock()
	for key, cached := range c.files {
		if isRemoved(key) {
			c.unlistFile(cached)
			removed = append(removed, cached)
		}
	}
	c.mutex.Unlock()
	deleteFiles(removed)
}
