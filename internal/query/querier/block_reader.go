package querier

import (
	"context"
	"errors"
	"fmt"

	"ringlog/internal/block"
	"ringlog/internal/query/objectcache"
)

// objectBlocks is some blocks of one section.
type objectBlocks struct {
	Key    string       `cbor:"1,keyasint"`
	Blocks []block.Info `cbor:"2,keyasint"`
}

// selectedBlock is a block and the key of its object.
type selectedBlock struct {
	objectKey string
	info      *block.Info
}

func flattenBlocks(objects []objectBlocks) []selectedBlock {
	var blocks []selectedBlock
	for _, object := range objects {
		for index := range object.Blocks {
			blocks = append(blocks, selectedBlock{object.Key, &object.Blocks[index]})
		}
	}
	return blocks
}

// groupBlocks joins adjacent elements of blocks that have the same object.
func groupBlocks(blocks []selectedBlock) []objectBlocks {
	var objects []objectBlocks
	for _, selected := range blocks {
		if len(objects) == 0 || objects[len(objects)-1].Key != selected.objectKey {
			objects = append(objects, objectBlocks{Key: selected.objectKey})
		}
		last := &objects[len(objects)-1]
		last.Blocks = append(last.Blocks, *selected.info)
	}
	return objects
}

// errNeedsBodies means that a scan needs more bodies than it fetched.
var errNeedsBodies = errors.New("the scan needs the lines of blocks of which it has only the heads")

// blockReader serves a task's scans of blocks from memory.
type blockReader struct {
	task    *task
	fetched map[objectcache.Extent]fetchedPart
	// lastRead is the cache entry of the latest read. A block is decoded as soon as it is read, so a decoding error
	// refers to it.
	lastRead objectcache.Extent
}

// fetchedPart is a head or a body, and the cache entry that contains it.
type fetchedPart struct {
	data  []byte
	entry objectcache.Extent
}

// partRead is a head or body to fetch as part of the cache entry.
type partRead struct{ part, entry objectcache.Extent }

func locateExtent(key string, extent block.Extent) objectcache.Extent {
	return objectcache.Extent{Key: key, Offset: extent.Offset, Length: extent.Length}
}

func newPartRead(key string, part, entry block.Extent) partRead {
	return partRead{locateExtent(key, part), locateExtent(key, entry)}
}

// listPartReads returns reads of the heads of objects, and of their bodies if withBodies is set, as separate entries.
func listPartReads(objects []objectBlocks, withBodies bool) (reads []partRead, size int64) {
	for _, selected := range flattenBlocks(objects) {
		head, body := selected.info.Head, selected.info.Body
		reads, size = append(reads, newPartRead(selected.objectKey, head, head)), size+head.Length
		if withBodies {
			reads, size = append(reads, newPartRead(selected.objectKey, body, body)), size+body.Length
		}
	}
	return reads, size
}

func (t *task) newBlockReader() *blockReader {
	return &blockReader{task: t, fetched: map[objectcache.Extent]fetchedPart{}}
}

// fetchParts makes the reads in parallel. The caller must not hold a CPU slot.
func (r *blockReader) fetchParts(ctx context.Context, reads []partRead) error {
	var entries []objectcache.Extent
	for _, read := range reads {
		if len(entries) == 0 || entries[len(entries)-1] != read.entry {
			entries = append(entries, read.entry)
		}
	}
	values, err := r.task.extents.Get(ctx, &r.task.account, entries, objectcache.KeepBytes)
	if err != nil {
		return err
	}
	for _, read := range reads {
		if entries[0] != read.entry {
			entries, values = entries[1:], values[1:]
		}
		r.fetched[read.part] = fetchedPart{values[0][read.part.Offset-read.entry.Offset:][:read.part.Length], read.entry}
	}
	return nil
}

// releaseParts drops the data of reads.
func (r *blockReader) releaseParts(reads []partRead) {
	for _, read := range reads {
		delete(r.fetched, read.part)
	}
}

// newSource returns a source for fetched blocks, which are in their section's order. The task must hold its CPU slot
// while it scans the source.
func (r *blockReader) newSource(ctx context.Context, object objectBlocks) block.Source {
	return block.NewMemorySource(object.Blocks, func(extent block.Extent) ([]byte, error) {
		part, isFetched := r.fetched[locateExtent(object.Key, extent)]
		if !isFetched {
			return nil, errNeedsBodies
		}
		r.lastRead = part.entry
		return part.data, r.task.slot.Checkpoint(ctx)
	})
}

func (r *blockReader) newBlockSource(ctx context.Context, selected selectedBlock) block.Source {
	return r.newSource(ctx, objectBlocks{selected.objectKey, []block.Info{*selected.info}})
}

// explainError adds the object's key to an error that reports corruption, and removes the corrupt bytes from the cache.
func (r *blockReader) explainError(err error) error {
	if !errors.Is(err, block.ErrCorrupt) || r.lastRead.Key == "" {
		return err
	}
	r.task.extents.Invalidate(r.lastRead)
	return fmt.Errorf("object %s: %w", r.lastRead.Key, err)
}
