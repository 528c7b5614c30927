package probe

import (
	"fmt"
	"slices"

	"ringlog/internal/block"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
)

// VisitFunc receives stored entries as runs that are sorted by key, with distinct keys. It must not retain them.
type VisitFunc func(stored []model.Run) error

// Finder passes to visit the stored entries that have the stream and the fingerprint of an entry of set.
type Finder func(set Set, visit VisitFunc) error

// ObjectReader probes objects. It reads each of their indexes only once.
type ObjectReader struct {
	fetch      block.FetchFunc
	blockLists map[catalog.ObjectID][]block.Info
}

// NewObjectReader returns a reader that reads with fetch.
func NewObjectReader(fetch block.FetchFunc) *ObjectReader {
	return &ObjectReader{fetch: fetch, blockLists: map[catalog.ObjectID][]block.Info{}}
}

// NewFinder returns the Finder of objects.
func (r *ObjectReader) NewFinder(objects []catalog.Object) Finder {
	return func(set Set, visit VisitFunc) error {
		refs, err := r.ListBlocks(set.SelectObjects(objects))
		if err != nil {
			return err
		}
		return set.VisitStoredRuns(refs, r.fetch, visit)
	}
}

// ListBlocks returns the blocks of objects. It calls the FetchFunc once.
func (r *ObjectReader) ListBlocks(objects []catalog.Object) (refs []block.Ref, err error) {
	var missing []catalog.Object
	var reads []block.Read
	for _, object := range objects {
		if r.blockLists[object.ID] == nil {
			extent := block.GetIndexExtent(object.Section)
			missing = append(missing, object)
			reads = append(reads, block.Read{Object: object.Key(), Offset: extent.Offset, Data: make([]byte, extent.Length)})
		}
	}
	if err := r.fetch(reads); err != nil {
		return nil, err
	}
	for index, read := range reads {
		r.blockLists[missing[index].ID], err = block.ReadBlockList(missing[index].Section, block.NewBytesReader(read.Data, read.Offset))
		if err != nil {
			return nil, fmt.Errorf("object %s: %w", read.Object, err)
		}
	}
	for _, object := range objects {
		refs = AppendRefs(refs, object.Key(), r.blockLists[object.ID])
	}
	return refs, nil
}

// AppendRefs appends a reference to each of blocks, which are in the object key.
func AppendRefs(refs []block.Ref, key string, blocks []block.Info) []block.Ref {
	for index := range blocks {
		refs = append(refs, block.Ref{Object: key, Info: &blocks[index]})
	}
	return refs
}

// SelectObjects returns, in a new slice, the objects that may hold an entry of s.
func (s Set) SelectObjects(objects []catalog.Object) (selected []catalog.Object) {
	for index := range objects {
		if object := &objects[index]; s.Overlaps(object.MinKey, object.MaxKey, object.Section.TimeRange) {
			selected = append(selected, *object)
		}
	}
	return selected
}

// VisitStoredRuns passes to visit the entries of refs that have the stream and the fingerprint of an entry of s.
func (s Set) VisitStoredRuns(refs []block.Ref, fetch block.FetchFunc, visit VisitFunc) error {
	refs = slices.DeleteFunc(slices.Clone(refs), func(ref block.Ref) bool {
		return !s.Overlaps(ref.Info.FirstKey, ref.Info.LastKey, ref.Info.TimeRange)
	})
	return s.VisitCandidates(block.NewScanner, refs, fetch, visit.visitRows)
}

// visitRows calls f with the selected rows, if there are any.
func (f VisitFunc) visitRows(rows *block.Rows) error {
	if len(rows.Spans) == 0 {
		return nil
	}
	runs, err := loadRuns(rows, EntryParts)
	if err != nil {
		return err
	}
	return f(runs)
}

// NewSet returns the set of the entries of runs, which are sorted by key, with distinct keys. It does not refer to runs.
func NewSet(runs []model.Run) Set {
	var entryCount, keyBytes int
	for _, run := range runs {
		entryCount += len(run.Entries)
		keyBytes += len(run.Key)
	}
	set := make(Set, len(runs))
	fingerprints := make([]Fingerprint, 0, entryCount)
	keys := make([]byte, 0, keyBytes)
	for stream, run := range runs {
		keyHash := HashKey(run.Key)
		for index := range run.Entries {
			entry := &run.Entries[index]
			fingerprints = append(fingerprints, Fingerprint{entry.Timestamp, hashIdentity(keyHash, entry.Origin, entry.Occurrence)})
		}
		slices.SortFunc(fingerprints, CompareFingerprints)
		keys = append(keys, run.Key...)
		set[stream] = Stream{slices.Clip(keys), slices.Clip(fingerprints)}
		fingerprints = fingerprints[len(fingerprints):]
		keys = keys[len(keys):]
	}
	return set
}
