package probe

import (
	"fmt"
	"slices"

	"ringlog/internal/block"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
)

const (
	// objectsPerBatch is the number of objects whose indexes are fetched in one round trip.
	objectsPerBatch = 64
	// maxRetainedKeyBytes bounds the keys of the block lists that a Finder keeps from one batch for later ones.
	maxRetainedKeyBytes = 8 << 20
)

// Finder passes to visit the entries of objects that have the stream and the fingerprint of an entry of runs. It reads no
// line or metadata of runs. Both lists of runs are sorted by key, with distinct keys, and visit must not retain its own.
type Finder func(objects []catalog.Object, runs []model.Run, visit VisitFunc) error

// VisitFunc receives entries of object.
type VisitFunc func(object *catalog.Object, stored []model.Run)

// NewFinder returns a Finder that reads objects with fetch. It reads each of their indexes only once, unless their keys
// exceed maxRetainedKeyBytes.
func NewFinder(fetch block.FetchFunc) Finder {
	blockLists := map[catalog.ObjectID][]block.Info{}
	return func(objects []catalog.Object, runs []model.Run, visit VisitFunc) error {
		return visitCandidateRows(blockLists, fetch, objects, newSet(runs),
			func(object *catalog.Object, rows *block.Rows) error {
				return visitRows(object, rows, visit)
			})
	}
}

// visitCandidateRows calls visit for each block with a row that has the stream and the fingerprint of an entry of set.
func visitCandidateRows(blockLists map[catalog.ObjectID][]block.Info, fetch block.FetchFunc,
	objects []catalog.Object, set Set,
	visit func(object *catalog.Object, rows *block.Rows) error,
) error {
	for batch := range slices.Chunk(objects, objectsPerBatch) {
		if err := loadBlockLists(blockLists, batch, fetch); err != nil {
			return err
		}
		var refs []block.Ref
		var refObjects []*catalog.Object
		for index, object := range batch {
			for _, info := range blockLists[object.ID] {
				if set.Overlaps(info.FirstKey, info.LastKey, info.TimeRange) {
					refs = append(refs, block.Ref{Object: object.Key(), Info: &info})
					refObjects = append(refObjects, &batch[index])
				}
			}
		}
		err := set.VisitCandidates(refs, fetch, func(rows *block.Rows) error {
			if len(rows.Spans) == 0 {
				return nil
			}
			return visit(refObjects[rows.Block], rows)
		})
		if err != nil {
			return err
		}
		var keyBytes int64
		for _, blocks := range blockLists {
			keyBytes += block.SumKeyBytes(blocks)
		}
		if keyBytes > maxRetainedKeyBytes {
			clear(blockLists)
		}
	}
	return nil
}

// loadBlockLists adds the lists of objects that blockLists lacks, with one call of fetch.
func loadBlockLists(blockLists map[catalog.ObjectID][]block.Info, objects []catalog.Object, fetch block.FetchFunc) (err error) {
	var missing []catalog.Object
	var reads []block.Read
	for _, object := range objects {
		if blockLists[object.ID] == nil {
			extent := block.GetIndexExtent(object.Section)
			missing = append(missing, object)
			reads = append(reads, block.Read{Object: object.Key(), Offset: extent.Offset, Data: make([]byte, extent.Length)})
		}
	}
	if err := fetch(reads); err != nil {
		return err
	}
	for index, read := range reads {
		blockLists[missing[index].ID], err = block.ReadBlockList(missing[index].Section, block.NewBytesReader(read.Data, read.Offset))
		if err != nil {
			return fmt.Errorf("object %s: %w", read.Object, err)
		}
	}
	return nil
}

// visitRows passes the selected rows to visit.
func visitRows(object *catalog.Object, rows *block.Rows, visit VisitFunc) error {
	if err := rows.Load(EntryParts); err != nil {
		return err
	}
	runs := make([]model.Run, len(rows.Spans))
	for index, span := range rows.Spans {
		runs[index].Key = rows.GetKey(span.Stream)
		for row := span.From; row < span.To; row++ {
			runs[index].Entries = append(runs[index].Entries, rows.GetEntry(row))
		}
	}
	visit(object, runs)
	return nil
}

// selectObjects returns, in a new slice, the objects whose bounds allow an entry of s.
func (s Set) selectObjects(objects []catalog.Object) (selected []catalog.Object) {
	for index := range objects {
		if object := &objects[index]; s.Overlaps(object.MinKey, object.MaxKey, object.Section.TimeRange) {
			selected = append(selected, *object)
		}
	}
	return selected
}

func newSet(runs []model.Run) Set {
	set := make(Set, len(runs))
	for index, run := range runs {
		set[index] = newStream(run)
	}
	return set
}
