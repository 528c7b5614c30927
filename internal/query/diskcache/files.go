package diskcache

import (
	"errors"
	"os"
	"slices"
)

// readRanges reads through a shared descriptor, since a scan makes several small reads for each block.
func (c *Cache) readRanges(cached *cachedFile, ranges []Range) error {
	c.openFiles <- struct{}{}
	defer func() { <-c.openFiles }()
	for len(ranges) > 0 {
		reader, err := c.openReader(cached)
		if err == nil {
			_, err = reader.ReadAt(ranges[0].Data, ranges[0].Offset)
		}
		if err == nil {
			ranges = ranges[1:]
		} else if !errors.Is(err, os.ErrClosed) {
			return err
		}
	}
	return nil
}

// openReader returns the reader of cached, which closeReaders may close at any time.
func (c *Cache) openReader(cached *cachedFile) (*os.File, error) {
	c.mutex.Lock()
	reader := cached.reader
	c.mutex.Unlock()
	if reader != nil {
		return reader, nil
	}
	reader, err := os.Open(cached.path)
	if err != nil {
		return nil, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if cached.reader != nil {
		return cached.reader, reader.Close()
	}
	c.closeReaders(len(c.openedFiles) / maxReaders)
	cached.reader = reader
	c.openedFiles = append(c.openedFiles, cached)
	return reader, nil
}

// closeReaders closes the count oldest readers. It requires c.mutex. The last close of a deleted file frees its disk space,
// which is slow, so the caller does not wait for it.
func (c *Cache) closeReaders(count int) {
	for _, opened := range c.openedFiles[:count] {
		go opened.reader.Close() //nolint:errcheck // Nothing was written.
		opened.reader = nil
	}
	c.openedFiles = slices.Delete(c.openedFiles, 0, count)
}

func (c *Cache) writeRanges(cached *cachedFile, flags int, ranges []Range) error {
	c.openFiles <- struct{}{}
	defer func() { <-c.openFiles }()
	file, err := os.OpenFile(cached.path, flags, 0o600)
	if err != nil {
		return err
	}
	for index := 0; err == nil && index < len(ranges); index++ {
		_, err = file.WriteAt(ranges[index].Data, ranges[index].Offset)
	}
	return errors.Join(err, file.Close())
}

func deleteFiles(files []*cachedFile) {
	for _, deleted := range files {
		_ = os.Remove(deleted.path) // The next Open deletes what remains.
	}
}
