package merge

import (
	"context"
	"errors"

	"ringlog/internal/block"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/recovery"
	"ringlog/internal/sched"
	"ringlog/internal/storage/probe"
)

const scanReadAheadBytes = 512 << 10

// Counts describes the entries of a scan.
type Counts struct {
	// StoredEntries includes every copy. DistinctEntries and RawBytes count each identity once.
	StoredEntries, DistinctEntries, RawBytes int64
}

// Add adds other to c.
func (c *Counts) Add(other Counts) {
	c.StoredEntries += other.StoredEntries
	c.DistinctEntries += other.DistinctEntries
	c.RawBytes += other.RawBytes
}

// EstimateScanMemory returns the memory that CountEntries needs for inputs.
func EstimateScanMemory(inputs []Input) int64 { return sumInputMemory(inputs, scanReadAheadBytes) }

// CountEntries decodes every entry of inputs in timeRange, and so finds any damage that a query would find. An entry that
// an object in counted has is not distinct. A joined section must be the only input.
func CountEntries(ctx context.Context, store *catalog.Store, inputs []Input, timeRange model.TimeRange, counted ...catalog.Object,
) (Counts, error) {
	return CountEntriesWithin(ctx, store, inputs, CountOptions{TimeRange: timeRange, Counted: counted})
}

// CountOptions extends the arguments of CountEntries.
type CountOptions struct {
	TimeRange model.TimeRange
	Counted   []catalog.Object
	// MaxKeyBytes, if positive, limits each of the stream keys of the block lists and of the open blocks. More than block.MinMergeSources
	// inputs that exceed it give block.ErrMemoryLimit.
	MaxKeyBytes int64
	// VisitRun, if not nil, receives the merged entries. It must not retain them.
	VisitRun func(model.Run)
}

// CountEntriesWithin is CountEntries with options.
func CountEntriesWithin(ctx context.Context, store *catalog.Store, inputs []Input, options CountOptions) (Counts, error) {
	scanOptions := block.ScanOptions{TimeRange: options.TimeRange, MaxKeyBytes: options.MaxKeyBytes}
	return countEntries(ctx, nil, store, inputs, scanOptions, NewInput(options.Counted), options.VisitRun)
}

// describeAsObjects returns what a prober needs of sections, and the bucket key for each result of Object.Key. The sequence
// number of each ID is its index.
func describeAsObjects(sections []Section) (objects []catalog.Object, bucketKeys map[string]string) {
	bucketKeys = map[string]string{}
	for index, stored := range sections {
		object := catalog.Object{ID: catalog.ObjectID{Sequence: uint64(index)}, Section: stored.Summary, MinKey: stored.minKey, MaxKey: stored.maxKey}
		if object.MaxKey == nil {
			// This follows every stream key, since no label has an empty name.
			object.MaxKey = []byte{model.KeySeparator, model.KeySeparator, model.KeySeparator}
		}
		objects, bucketKeys[object.Key()] = append(objects, object), stored.Key
	}
	return objects, bucketKeys
}

// countEntries is CountEntriesWithin. slot may be nil.
func countEntries(ctx context.Context, slot *sched.Slot, store *catalog.Store, inputs []Input, options block.ScanOptions,
	counted []Section, visitRun func(model.Run),
) (counts Counts, err error) {
	defer recovery.RecoverTo(&err)
	runRead := func(read func() error) error { return slot.RunBlocking(ctx, read) }
	objects, bucketKeys := describeAsObjects(counted)
	fetchDirectly := block.NewFetchFunc(func(key string) block.ReadFunc { return NewBucketReader(ctx, store.Bucket(), bucketKeys[key]) })
	fetch := func(reads []block.Read) error { return runRead(func() error { return fetchDirectly(reads) }) }
	prober := probe.New(objects, probe.NewFinder(fetch), func(run model.Run, results []probe.Result, probeError error) error {
		if visitRun != nil {
			visitRun(run)
		}
		for index, entry := range run.Entries {
			if probeError == nil && results[index] == probe.Absent {
				counts.Add(Counts{DistinctEntries: 1, RawBytes: int64(len(entry.Line) + len(entry.Metadata))})
			}
		}
		return probeError
	})
	merges := [][]Input{inputs}
	if len(inputs) == 1 && inputs[0][0].IsJoined {
		if merges, err = listBlockMerges(ctx, store, inputs[0][0]); err != nil {
			return Counts{}, err
		}
	}
	reader := sectionReader{store: store, readAheadBytes: scanReadAheadBytes, runRead: runRead, maxKeyBytes: options.MaxKeyBytes}
	for _, inputs := range merges {
		var sources []block.Source
		err := runRead(func() (err error) {
			sources, err = reader.openInputs(ctx, inputs, options.TimeRange)
			return err
		})
		if err != nil {
			return counts, err
		}
		entries := block.Merge(sources, options)
		for err == nil && entries.Next() {
			err = errors.Join(prober.Add(entries.Run()), slot.Checkpoint(ctx))
		}
		entries.Close()
		counts.StoredEntries += entries.Stats().LinesProcessed
		if err := errors.Join(err, entries.Err(), prober.Flush()); err != nil {
			return counts, err
		}
	}
	return counts, nil
}

// listBlockMerges reads a section, and returns the inputs of one merge for each of its blocks.
func listBlockMerges(ctx context.Context, store *catalog.Store, stored Section) (merges [][]Input, err error) {
	blocks, err := stored.loadData(ctx, store)
	for index := range blocks {
		stored.Blocks = blocks[index : index+1]
		merges = append(merges, []Input{{stored}})
	}
	return merges, err
}
