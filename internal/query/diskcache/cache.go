// Package diskcache keeps byte ranges of immutable objects on the local disk.
//
// Each object has a sparse file, in which a range lies at its offset in the object, and may have a second one for its search
// prefix. Only memory records which ranges are present,
// so nothing is synced and a restart begins empty. No answer depends on the cache: every I/O error or stall is a miss,
// and readers verify the checksums of the object's own format.
//
// The cache shares its file system with the WAL, whose data cannot be replaced. It therefore takes only a share of the
// space that nothing else uses, and shrinks to nothing as that space does.
package diskcache

import (
	"container/list"
	"context"
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

const (
	// The capacity is spacePercent of the space that is free or the cache's own, less reservedBytes.
	reservedBytes = 1 << 30
	spacePercent  = 75
	// maxFileCount bounds the inodes and the memory.
	maxFileCount = 1 << 16
	// maxRangeCount bounds the memory of the range lists of all files.
	maxRangeCount = 1 << 19
	trimInterval  = time.Second
)

// Config configures a Cache.
type Config struct {
	// Directory belongs to the cache, which deletes its content.
	Directory string
	// MaxBytes, if positive, lowers the capacity.
	MaxBytes int64
	// GetFreeBytes returns the free space of the file system that holds a path.
	GetFreeBytes func(path string) (int64, error)
	Registerer   prometheus.Registerer
}

// Range is the bytes of an object from Offset.
type Range struct {
	Offset int64
	Data   []byte
}

// Cache is safe for concurrent use. A nil *Cache holds nothing.
type Cache struct {
	config Config
	disk   disk
	// hasUnlistedFiles is set after a failed deletion, which the next trim repeats.
	hasUnlistedFiles atomic.Bool

	mutex sync.Mutex
	files map[fileKey]*cachedFile
	// recency holds each *cachedFile, the most recently used first.
	recency                  list.List
	usedBytes, capacityBytes int64
	rangeCount               int
	// opened holds the files that have a reader, the oldest first.
	opened []*cachedFile
}

// fileKey identifies one of the files of an object.
type fileKey struct {
	object   string
	isPrefix bool
}

// listFileKeys returns the files of an object in the order in which reads try them. A search that needs more than the prefix thus
// opens only one.
func listFileKeys(object string) [2]fileKey { return [...]fileKey{{object, false}, {object, true}} }

// cachedFile describes one file. Cache.mutex guards the fields after path.
type cachedFile struct {
	key   fileKey
	owner string
	// sketches locates those of a search prefix, which follow the end of the object.
	sketches interval
	// path is never used again, so a reader that races with an eviction cannot read another object's bytes.
	path        string
	element     *list.Element
	reader      *os.File
	ranges      rangeSet
	usedBytes   int64
	usedAt      time.Time
	idleTimeout time.Duration
	searchedAt  time.Time
}

// Open returns an empty cache. The caller must call Run.
func Open(config Config) (*Cache, error) {
	if err := errors.Join(os.RemoveAll(config.Directory), os.MkdirAll(config.Directory, 0o700)); err != nil {
		return nil, err
	}
	c := &Cache{config: config, disk: disk{openFiles: make(chan struct{}, maxOpenFiles)}, files: map[fileKey]*cachedFile{}}
	c.trim()
	promauto.With(config.Registerer).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "ringlog_querier_disk_cache_bytes", Help: "Size of the object ranges that are cached on the disk.",
	}, func() float64 { return float64(c.GetUsedBytes()) })
	return c, nil
}

// Run removes idle files and follows the free space until ctx ends.
func (c *Cache) Run(ctx context.Context) error {
	for ticks := time.Tick(trimInterval); c != nil; c.trim() {
		select {
		case <-ticks:
		case <-ctx.Done():
			return nil
		}
	}
	return nil
}

// Read fills those of ranges that the cache has, and returns the others. It is for searches, whose tenants the cache then prefers.
func (c *Cache) Read(key string, ranges []Range) (missing []Range) {
	return c.readRanges(key, ranges, true)
}

// Peek is Read for background work.
func (c *Cache) Peek(key string, ranges []Range) (missing []Range) {
	return c.readRanges(key, ranges, false)
}

// GetUsedBytes returns the disk space of the cached ranges, which the cache gives up as other files grow.
func (c *Cache) GetUsedBytes() int64 {
	if c == nil {
		return 0
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.usedBytes
}

func (c *Cache) readRanges(key string, ranges []Range, isSearch bool) (missing []Range) {
	if c == nil {
		return ranges
	}
	for _, file := range listFileKeys(key) {
		if len(ranges) > 0 {
			ranges = c.readFile(file, ranges, isSearch)
		}
	}
	return ranges
}

func (c *Cache) readFile(key fileKey, ranges []Range, isSearch bool) (missing []Range) {
	var present []Range
	var reader *os.File
	c.mutex.Lock()
	cached := c.files[key]
	if cached == nil {
		c.mutex.Unlock()
		return ranges
	}
	for _, requested := range ranges {
		if cached.ranges.contains(requested.getInterval()) {
			present = append(present, requested)
		} else {
			missing = append(missing, requested)
		}
	}
	if len(present) > 0 {
		c.markUsed(cached)
		reader = cached.reader
		if isSearch {
			cached.searchedAt = cached.usedAt
		}
	}
	c.mutex.Unlock()
	if len(present) == 0 || reader != nil && readFromPageCache(reader, present) {
		return missing
	}
	err := c.disk.transferRanges(cached.path, os.O_RDONLY, present, func(file *os.File) error { return c.keepReader(cached, file) })
	if err == nil {
		return missing
	}
	if !errors.Is(err, errBusy) {
		c.Remove(key.object)
	}
	return ranges
}

// Write adds ranges, which it does not retain. The object is removed when it has not been used for idleTimeout.
func (c *Cache) Write(key string, ranges []Range, idleTimeout time.Duration) {
	c.writeFile(fileKey{object: key}, ranges, interval{}, idleTimeout)
}

func (c *Cache) writeFile(key fileKey, ranges []Range, sketches interval, idleTimeout time.Duration) {
	if c == nil || len(ranges) == 0 {
		return
	}
	var size int64
	for _, added := range ranges {
		size += int64(len(added.Data))
	}
	c.mutex.Lock()
	cached, isListed := c.files[key]
	hasRoom := size < c.capacityBytes
	c.mutex.Unlock()
	if !hasRoom {
		return
	}
	// A listed file that another program has deleted must not be created again, with zeros in its earlier ranges.
	flags := os.O_WRONLY
	if !isListed {
		cached = &cachedFile{
			key: key, owner: getOwner(key.object), sketches: sketches, path: filepath.Join(c.config.Directory, rand.Text()),
			idleTimeout: idleTimeout,
		}
		flags |= os.O_CREATE
	}
	if err := c.disk.transferRanges(cached.path, flags, ranges, (*os.File).Close); err == nil {
		c.deleteFiles(c.recordRanges(cached, isListed, ranges))
	} else if !errors.Is(err, errBusy) {
		c.Remove(key.object)
		c.deleteFiles([]*cachedFile{cached})
	}
}

// Remove forgets an object.
func (c *Cache) Remove(key string) {
	if c == nil {
		return
	}
	var removed []*cachedFile
	c.mutex.Lock()
	for _, file := range listFileKeys(key) {
		if cached := c.files[file]; cached != nil {
			c.unlistFile(cached)
			removed = append(removed, cached)
		}
	}
	c.mutex.Unlock()
	c.deleteFiles(removed)
}

// recordRanges makes ranges, which are written to the file of cached, visible. It returns the files to delete.
func (c *Cache) recordRanges(cached *cachedFile, wasListed bool, ranges []Range) []*cachedFile {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !wasListed && c.files[cached.key] == nil {
		c.files[cached.key] = cached
		cached.element = c.recency.PushFront(cached)
	}
	if c.files[cached.key] != cached {
		// It was evicted meanwhile, or another Write was first.
		return []*cachedFile{cached}
	}
	c.addUsage(cached, -1)
	for _, added := range ranges {
		cached.ranges = cached.ranges.add(added.getInterval())
	}
	cached.usedBytes = cached.ranges.countDiskBytes()
	c.addUsage(cached, 1)
	c.markUsed(cached)
	return c.evictExcess()
}

func (c *Cache) trim() {
	freeBytes, err := c.config.GetFreeBytes(c.config.Directory)
	if err != nil {
		// Another program may have deleted the directory. Its parent is not the cache's to create.
		_ = os.Mkdir(c.config.Directory, 0o700)
	}
	if c.hasUnlistedFiles.Swap(false) {
		_ = c.deleteUnlistedFiles() // After a failure, it sets hasUnlistedFiles again.
	}
	var evicted []*cachedFile
	defer func() { c.deleteFiles(evicted) }()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for len(c.opened) > 0 {
		c.closeReader(c.opened[0])
	}
	now := time.Now()
	for _, cached := range c.files {
		if now.Sub(cached.usedAt) > cached.idleTimeout {
			c.unlistFile(cached)
			evicted = append(evicted, cached)
		}
	}
	c.capacityBytes = max(freeBytes+c.usedBytes-reservedBytes, 0) * spacePercent / 100
	if c.config.MaxBytes > 0 {
		c.capacityBytes = min(c.capacityBytes, c.config.MaxBytes)
	}
	evicted = append(evicted, c.evictExcess()...)
}

func (c *Cache) deleteFiles(files []*cachedFile) {
	if len(files) == 0 {
		return
	}
	paths := make([]string, len(files))
	for index, deleted := range files {
		paths[index] = deleted.path
	}
	_ = c.runDeletion(func() error { return removeFiles(paths) }) // The next trim repeats it after a failure.
}

func (c *Cache) runDeletion(deletion func() error) error {
	err := c.disk.runOperation(func(*operation) error { return deletion() })
	if err != nil {
		c.hasUnlistedFiles.Store(true)
	}
	return err
}

// removeFiles continues after an error, and returns the last one.
func removeFiles(paths []string) (lastError error) {
	for _, path := range paths {
		if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			lastError = err
		}
	}
	return lastError
}

// The remaining methods require c.mutex.

func (c *Cache) markUsed(cached *cachedFile) {
	cached.usedAt = time.Now()
	c.recency.MoveToFront(cached.element)
	if prefix := c.files[fileKey{cached.key.object, true}]; prefix != nil && prefix != cached {
		c.markUsed(prefix)
	}
}

func (c *Cache) addUsage(cached *cachedFile, sign int) {
	c.usedBytes += int64(sign) * cached.usedBytes
	c.rangeCount += sign * len(cached.ranges)
}

func (c *Cache) unlistFile(cached *cachedFile) {
	delete(c.files, cached.key)
	c.closeReader(cached)
	c.recency.Remove(cached.element)
	c.addUsage(cached, -1)
}
