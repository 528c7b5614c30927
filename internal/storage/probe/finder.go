package probe

import (
	"fmt"

	"ringlog/internal/block"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
)

// Finder passes to visit the entries of objects that have the stream and the fingerprint of an entry of runs. It reads no
// line or metadata of runs. Both lists of runs are sorted by key, with distinct keys, and visit must not retain its own.
type Finder func(objects []catalog.Object, runs []model.Run, visit func(stored []model.Run)) error

// NewFinder returns a Finder that reads objects with fetch, and each of their indexes only once.
func NewFinder(fetch block.FetchFunc) Finder {
	blockLists := map[catalog.ObjectID][]block.Info{}
	return func(objects []catalog.Object, runs []model.Run, visit func([]model.Run)) error {
		if err := loadBlockLists(blockLists, objects, fetch); err != nil {
			return err
		}
		set := newSet(runs)
		var refs []block.Ref
		for _, object := range objects {
			for _, info := range blockLists[object.ID] {
				if set.Overlaps(info.FirstKey, info.LastKey, info.TimeRange) {
					refs = append(refs, block.Ref{Object: object.Key(), Info: &info})
				}
			}
		}
		return set.VisitCandidates(refs, fetch, func(rows *block.Rows) error { return visitRows(rows, visit) })
	}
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

// visitRows passes the selected rows to visit, if there are any.
func visitRows(rows *block.Rows, visit func([]model.Run)) error {
	if len(rows.Spans) == 0 {
		return nil
	}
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
	visit(runs)
	return nil
}

func newSet(runs []model.Run) Set {
	set := make(Set, len(runs))
	for index, run := range runs {
		set[index] = newStream(run)
	}
	return set
}
