package merge

import (
	"context"
	"errors"
	"slices"

	"ringlog/internal/block"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/recovery"
)

// RemoveExpired returns stored, whose Data must be set, without the entries that expiries cover. The result has the fast
// encoding, unless it is stored itself, and may be empty. A corrupt section is returned unchanged.
func RemoveExpired(ctx context.Context, store *catalog.Store, stored Section, expiries catalog.Expiries) (Section, error) {
	if !expiries.MayCover(stored.Summary.TimeRange) {
		return stored, nil
	}
	kept, err := writeUnexpired(ctx, store, stored, expiries)
	if errors.Is(err, block.ErrCorrupt) {
		return stored, nil
	}
	return kept, err
}

func writeUnexpired(ctx context.Context, store *catalog.Store, stored Section, expiries catalog.Expiries) (_ Section, err error) {
	defer recovery.RecoverTo(&err)
	inputs := []Input{{stored}}
	if stored.IsJoined {
		merges, err := listBlockMerges(ctx, store, stored)
		if err != nil {
			return Section{}, err
		}
		inputs = slices.Concat(merges...)
	}
	reader := sectionReader{store: store, readAheadBytes: scanReadAheadBytes, runRead: runDirectly}
	sources, err := reader.openInputs(ctx, inputs, model.AllTime)
	if err != nil {
		return Section{}, err
	}
	entries := block.Merge(sources, block.ScanOptions{TimeRange: model.AllTime})
	defer entries.Close()
	writer := block.NewObjectWriter(nil, block.FastOptions)
	hasExpired := false
	for err == nil && entries.Next() {
		run := entries.Run()
		kept := slices.DeleteFunc(slices.Clone(run.Entries), func(entry model.Entry) bool { return expiries.CoversEntry(&entry) })
		hasExpired = hasExpired || len(kept) < len(run.Entries)
		if run.Entries = kept; len(kept) > 0 {
			err = writer.WriteRun(run)
		}
	}
	info, endError := writer.EndSection(stored.Summary.Tenant)
	data, _, finishError := writer.Finish()
	if err := errors.Join(err, entries.Err(), endError, finishError); err != nil || !hasExpired {
		return stored, err
	}
	return Section{Key: stored.Key, Summary: info.Section, Data: data[:info.Section.Length]}, nil
}
