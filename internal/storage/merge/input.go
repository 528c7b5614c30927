package merge

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"slices"
	"sync/atomic"

	"ringlog/internal/block"
	"ringlog/internal/bucket"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/replica"
)

// Section is a section of an object in the bucket.
type Section struct {
	Key     string        `cbor:"1,keyasint"`
	Summary model.Section `cbor:"2,keyasint"`
	IsDense bool          `cbor:"3,keyasint"`
	// Blocks, if not nil, holds the blocks that the merge needs, and saves it a read of the index.
	Blocks []block.Info `cbor:"4,keyasint,omitempty"`
	// IsJoined and IsPublishedOnTime are those of a tenant object.
	IsJoined          bool `cbor:"5,keyasint,omitempty"`
	IsPublishedOnTime bool `cbor:"6,keyasint,omitempty"`
	// records, if not nil, holds the entries of a slice instead of an object.
	records []*replica.Record
	// minKey and maxKey bound the stream keys of a tenant object. They are nil for a level-0 section.
	minKey, maxKey []byte
	// Data holds the whole section if it has been prefetched.
	Data []byte `cbor:"-"`
}

// Input is one or more sections that together are sorted and have no duplicates.
type Input []Section

// estimateStoredBytes returns the size of the section, or about that of s.Blocks.
func (s *Section) estimateStoredBytes() int64 {
	if s.Blocks == nil {
		return s.Summary.Length
	}
	var entryCount int64
	for index := range s.Blocks {
		entryCount += s.Blocks[index].EntryCount
	}
	return s.Summary.Length * entryCount / s.Summary.EntryCount
}

// SumInputBytes returns the stored size of inputs.
func SumInputBytes(inputs []Input) (size int64) {
	for _, input := range inputs {
		for _, stored := range input {
			size += stored.estimateStoredBytes()
		}
	}
	return size
}

func getInputTimeRange(inputs []Input) model.TimeRange {
	timeRange := model.EmptyTimeRange
	for _, stored := range slices.Concat(inputs...) {
		timeRange = timeRange.Union(stored.Summary.TimeRange)
	}
	return timeRange
}

// selectObjects returns, in a new slice, the objects that may have an entry in both ranges.
func selectObjects(objects []catalog.Object, keyRange block.KeyRange, timeRange model.TimeRange) (selected []catalog.Object) {
	for index := range objects {
		if object := &objects[index]; object.Section.TimeRange.Overlaps(timeRange) && keyRange.Overlaps(object.MinKey, object.MaxKey) {
			selected = append(selected, *object)
		}
	}
	return selected
}

// selectInputs returns the sections of inputs that may have an entry in both ranges, and omits inputs without one.
func selectInputs(inputs []Input, keyRange block.KeyRange, timeRange model.TimeRange) (selected []Input) {
	for _, input := range inputs {
		var sections Input
		for _, stored := range input {
			if stored.Blocks != nil {
				if stored.Blocks = selectBlocks(stored.Blocks, keyRange, timeRange); stored.Blocks == nil {
					continue
				}
			}
			if stored.Summary.TimeRange.Overlaps(timeRange) && (stored.maxKey == nil || keyRange.Overlaps(stored.minKey, stored.maxKey)) {
				sections = append(sections, stored)
			}
		}
		if len(sections) > 0 {
			selected = append(selected, sections)
		}
	}
	return selected
}

// selectBlocks returns, in a new slice, the blocks that may have an entry in both ranges.
func selectBlocks(blocks []block.Info, keyRange block.KeyRange, timeRange model.TimeRange) (selected []block.Info) {
	for _, info := range blocks {
		if timeRange.Overlaps(info.TimeRange) && keyRange.Overlaps(info.FirstKey, info.LastKey) {
			selected = append(selected, info)
		}
	}
	return selected
}

// readBlocks returns s.Blocks, or else the block list from the section's index.
func (s *Section) readBlocks(read block.ReadFunc) ([]block.Info, error) {
	if s.Blocks != nil {
		return s.Blocks, nil
	}
	blocks, err := block.ReadBlockList(s.Summary, read)
	if err != nil {
		return nil, fmt.Errorf("object %s: %w", s.Key, err)
	}
	return blocks, nil
}

// loadData sets s.Data, and returns the section's blocks.
func (s *Section) loadData(ctx context.Context, store *catalog.Store) ([]block.Info, error) {
	s.Data = make([]byte, s.Summary.Length)
	if err := store.Bucket().ReadRange(ctx, s.Key, s.Summary.Offset, s.Data); err != nil {
		return nil, err
	}
	return s.readBlocks(block.NewBytesReader(s.Data, s.Summary.Offset))
}

// getReadAheadBytes returns the size of the reads of the section, in a merge that allows sharedBytes for each input. A
// few selected blocks are one short range of the section, and the frames of a dense block lie far apart.
func (s *Section) getReadAheadBytes(sharedBytes int64) int64 {
	if s.Blocks != nil || s.IsDense {
		return maxReadAheadBytes
	}
	return sharedBytes
}

// sectionReader opens stored sections as sources of a merge.
type sectionReader struct {
	store          *catalog.Store
	readAheadBytes int64
	// keyRange excludes the blocks that lie outside it.
	keyRange block.KeyRange
	// maxKeyBytes, if positive, bounds the keys of the block lists that openInputs reads.
	maxKeyBytes int64
	// runRead runs each bucket request that the merge makes after openInputs.
	runRead func(read func() error) error
}

func runDirectly(read func() error) error { return read() }

func NewBucketReader(ctx context.Context, source bucket.Bucket, key string) block.ReadFunc {
	return func(offset int64, dst []byte) error { return source.ReadRange(ctx, key, offset, dst) }
}

// ReadFooter returns the sections of a stored object.
func ReadFooter(ctx context.Context, source bucket.Bucket, key string, size int64) ([]model.Section, error) {
	sections, err := block.ReadSections(size, NewBucketReader(ctx, source, key))
	if err != nil {
		return nil, fmt.Errorf("object %s: %w", key, err)
	}
	return sections, nil
}

// RecoverFooter is ReadFooter with block.RecoverSections, so it may return sections together with block.ErrCorrupt.
func RecoverFooter(ctx context.Context, source bucket.Bucket, key string, size int64) ([]model.Section, error) {
	sections, err := block.RecoverSections(size, NewBucketReader(ctx, source, key))
	if err != nil {
		err = fmt.Errorf("object %s: %w", key, err)
	}
	return sections, err
}

// openInputs returns a source for each input that overlaps timeRange. It makes their first requests in parallel.
func (r *sectionReader) openInputs(ctx context.Context, inputs []Input, timeRange model.TimeRange,
) ([]block.Source, error) {
	selected := selectInputs(inputs, r.keyRange, timeRange)
	sources := make([]block.Source, len(selected))
	runner := r.store.Environment().Runner
	if !slices.ContainsFunc(selected, func(input Input) bool { return input[0].Data == nil }) {
		runner.IsSequential = true // No input waits for the bucket.
	}
	keys := newKeyCounter(len(selected), r.maxKeyBytes)
	return sources, runner.RunTasks(len(selected), MaxParallelReads, func(index int) error {
		if err := keys.addBytes(0); err != nil {
			return err
		}
		source, err := r.openInput(ctx, selected[index], timeRange)
		if err != nil {
			return err
		}
		sources[index] = source
		return keys.addBytes(source.SumKeyBytes())
	})
}

// keyCounter bounds the keys of the block lists of a merge's inputs. It is safe for concurrent use.
type keyCounter struct {
	totalBytes atomic.Int64
	maxBytes   int64
}

// newKeyCounter returns a counter without a limit if maxBytes is 0, or if a merge of inputCount inputs cannot be halved.
func newKeyCounter(inputCount int, maxBytes int64) *keyCounter {
	if maxBytes == 0 || inputCount <= block.MinMergeSources {
		maxBytes = math.MaxInt64
	}
	return &keyCounter{maxBytes: maxBytes}
}

func (c *keyCounter) addBytes(size int64) error {
	if total := c.totalBytes.Add(size); total > c.maxBytes {
		return fmt.Errorf("%w: the block lists of its inputs have %d bytes of stream keys, and the limit is %d", block.ErrMemoryLimit, total, c.maxBytes)
	}
	return nil
}

// openInput opens the first section of input. The source opens the others when the merge reaches them.
func (r *sectionReader) openInput(ctx context.Context, input Input, timeRange model.TimeRange,
) (*block.SectionSource, error) {
	stored := input[0]
	read := NewBucketReader(ctx, r.store.Bucket(), stored.Key)
	readAheadBytes := stored.getReadAheadBytes(r.readAheadBytes)
	if stored.Data == nil && stored.Blocks == nil && stored.Summary.Length <= readAheadBytes {
		stored.Data = make([]byte, stored.Summary.Length)
		if err := read(stored.Summary.Offset, stored.Data); err != nil {
			return nil, err
		}
	}
	// The caller of openInput already waits for the bucket, so only later reads need r.runRead.
	runRead := runDirectly
	readBlocks := func(offset int64, dst []byte) error { return runRead(func() error { return read(offset, dst) }) }
	if stored.Data != nil {
		read = block.NewBytesReader(stored.Data, stored.Summary.Offset)
		readAheadBytes = 0
	}
	blocks, err := stored.readBlocks(read)
	if err != nil {
		return nil, err
	}
	source := block.NewSectionSource(selectBlocks(blocks, r.keyRange, timeRange), readBlocks, int(readAheadBytes))
	source.Name = stored.Key
	if stored.Data == nil {
		// The merge would make the first reads of its inputs one after another.
		if err := source.Prefetch(true); err != nil {
			return nil, fmt.Errorf("object %s: %w", stored.Key, err)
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

// GetServicePrefix returns the least key of the service of key, which may be shortened.
func GetServicePrefix(key []byte) []byte {
	service, _, _ := bytes.Cut(key, []byte{model.KeySeparator})
	return key[:min(len(service)+1, len(key))]
}
