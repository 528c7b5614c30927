package compactor

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"ringlog/internal/block"
	"ringlog/internal/bucket"
	"ringlog/internal/model"
)

// storedSection is a section of an object in the bucket.
type storedSection struct {
	key     string
	section model.Section
	isDense bool
	// minKey and maxKey bound the stream keys of a tenant object. They are nil for a level-0 section.
	minKey, maxKey []byte
	// data holds the whole section if it has been prefetched.
	data []byte
}

// mergeInput is one or more sections that together are sorted and have no duplicates.
type mergeInput []storedSection

// sumInputBytes returns the stored size of inputs.
func sumInputBytes(inputs []mergeInput) (size int64) {
	for _, input := range inputs {
		for _, stored := range input {
			size += stored.section.Length
		}
	}
	return size
}

// selectInputs returns the sections of inputs that may have an entry in both ranges, and omits inputs without one.
func selectInputs(inputs []mergeInput, keyRange block.KeyRange, timeRange model.TimeRange) (selected []mergeInput) {
	for _, input := range inputs {
		var sections mergeInput
		for _, stored := range input {
			if stored.section.TimeRange.Overlaps(timeRange) && (stored.maxKey == nil || keyRange.Overlaps(stored.minKey, stored.maxKey)) {
				sections = append(sections, stored)
			}
		}
		if len(sections) > 0 {
			selected = append(selected, sections)
		}
	}
	return selected
}

// sectionReader opens stored sections as sources of a merge.
type sectionReader struct {
	bucket         bucket.Bucket
	readAheadBytes int64
	// keyRange excludes the blocks that lie outside it.
	keyRange block.KeyRange
	// runRead runs each bucket request that the merge makes after openInputs.
	runRead func(read func() error) error
}

func runDirectly(read func() error) error { return read() }

func newBucketReader(ctx context.Context, source bucket.Bucket, key string) block.ReadFunc {
	return func(offset int64, dst []byte) error { return source.ReadRange(ctx, key, offset, dst) }
}

// readFooter returns the sections of a stored object.
func readFooter(ctx context.Context, source bucket.Bucket, key string, size int64) ([]model.Section, error) {
	sections, err := block.ReadSections(size, newBucketReader(ctx, source, key))
	if err != nil {
		return nil, fmt.Errorf("object %s: %w", key, err)
	}
	return sections, nil
}

// openInputs returns a source for each input that overlaps timeRange. It makes their first requests in parallel.
func (r *sectionReader) openInputs(ctx context.Context, inputs []mergeInput, timeRange model.TimeRange,
) ([]block.Source, error) {
	selected := selectInputs(inputs, r.keyRange, timeRange)
	sources := make([]block.Source, len(selected))
	var group errgroup.Group
	group.SetLimit(maxParallelReads)
	for index, input := range selected {
		if input[0].data == nil {
			group.Go(func() (err error) {
				sources[index], err = r.openInput(ctx, input, timeRange)
				return err
			})
			continue
		}
		source, err := r.openInput(ctx, input, timeRange)
		if err != nil {
			return nil, errors.Join(err, group.Wait())
		}
		sources[index] = source
	}
	return sources, group.Wait()
}

// openInput opens the first section of input. The source opens the others when the merge reaches them.
func (r *sectionReader) openInput(ctx context.Context, input mergeInput, timeRange model.TimeRange,
) (*block.SectionSource, error) {
	stored := input[0]
	read := newBucketReader(ctx, r.bucket, stored.key)
	if stored.data == nil && stored.section.Length <= r.readAheadBytes {
		stored.data = make([]byte, stored.section.Length)
		if err := read(stored.section.Offset, stored.data); err != nil {
			return nil, err
		}
	}
	// The caller of openInput already waits for the bucket, so only later reads need r.runRead.
	runRead := runDirectly
	readBlocks := func(offset int64, dst []byte) error { return runRead(func() error { return read(offset, dst) }) }
	readAheadBytes := r.readAheadBytes
	if stored.data != nil {
		read = block.NewBytesReader(stored.data, stored.section.Offset)
		readAheadBytes = 0
	}
	blocks, err := block.ReadBlockList(stored.section, read)
	if err != nil {
		return nil, fmt.Errorf("object %s: %w", stored.key, err)
	}
	blocks = slices.DeleteFunc(blocks, func(info block.Info) bool {
		return !timeRange.Overlaps(info.TimeRange) || !r.keyRange.Overlaps(info.FirstKey, info.LastKey)
	})
	source := block.NewSectionSource(blocks, readBlocks, int(readAheadBytes))
	source.Name = stored.key
	if stored.data == nil {
		// The merge would make the first reads of its inputs one after another.
		if err := source.Prefetch(true); err != nil {
			return nil, fmt.Errorf("object %s: %w", stored.key, err)
		}
		runRead = r.runRead
	}
	if len(input) > 1 {
		source.Next = func() (next *block.SectionSource, err error) {
			err = r.runRead(func() (err error) {
				next, err = r.openInput(ctx, input[1:], timeRange)
				return err
			})
			return next, err
		}
	}
	return source, nil
}
