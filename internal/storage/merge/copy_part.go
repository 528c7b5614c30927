package merge

import (
	"cmp"
	"context"
	"slices"

	"ringlog/internal/block"
	"ringlog/internal/catalog"
	"ringlog/internal/memory/bufferpool"
	"ringlog/internal/model"
	"ringlog/internal/sched/checkpoint"
	"ringlog/internal/storage/probe"
)

// A flush writes hot services in the final encoding, and a round copies those blocks. They overlap each other and the round's
// merges, so no cut by key or time keeps the copies of an entry in one part. The parts still run at once, because each
// decides from the inputs alone which copy stays checked (I13). That is the first of:
//
//  1. the copy in a checked object;
//  2. the first copy in the round's final blocks, by entry order and then by object key;
//  3. the copy that a merge yields.
//
// The parts are committed together, so a copy is never dropped for one that is lost (T10). A block is encoded again only if it
// has a copy to drop.

// copyFinalBlocks uploads the blocks of a round's part as one joined object.
func (m *localMerge) copyFinalBlocks(ctx context.Context) error {
	refs := listRefs(m.Inputs[0])
	slices.SortStableFunc(refs, compareServiceAndTime)
	loaded := loadedBlocks{fetchOthers: m.newFetchFunc(ctx, m.slot, true)}
	defer loaded.release()
	if err := loaded.load(m.Inputs[0]); err != nil {
		return err
	}
	results, probeError := m.probeBlocks(refs, loaded.fetch)
	if probeError != nil && ctx.Err() == nil {
		m.logProbeFailure(probeError)
	}
	storedBytes := SumInputBytes(m.Inputs)
	writer := block.NewObjectWriter(bufferpool.Get(int(storedBytes+storedBytes/8)), block.FinalOptions)
	writer.Checkpoints = checkpoint.NewCounter(func() error { return m.slot.Checkpoint(ctx) })
	for index, ref := range refs {
		var err error
		if results[index] == nil {
			err = writer.AppendBlock(ref, loaded.fetch)
		} else {
			err = m.rewriteBlock(ctx, writer, block.NewRefSource(refs[index:index+1], loaded.fetch), results[index])
		}
		if err := cmp.Or(err, m.slot.Checkpoint(ctx)); err != nil {
			return err
		}
	}
	data, err := m.uploadObject(ctx, writer, catalog.Object{IsChecked: probeError == nil, IsJoined: len(refs) > 1})
	bufferpool.Put(data)
	for index := range m.output.Objects {
		m.output.Objects[index].SortedRun = m.newSortedRunID()
	}
	return err
}

// probeBlocks returns a result for each row of refs, or nil for a block that keeps all its rows. After an error the results
// are valid, but incomplete.
func (m *localMerge) probeBlocks(refs []block.Ref, fetch block.FetchFunc) ([][]probe.Result, error) {
	results := make([][]probe.Result, len(refs))
	if !m.windows.getProbedRange().ContainsRange(m.TimeRange) || countProbedEntries(m.probed) > maxProbedEntries {
		return results, errProbeLimit
	}
	checked, err := probe.NewObjectReader(fetch).ListBlocks(m.probed)
	if err != nil {
		return results, err
	}
	checked = slices.DeleteFunc(checked, func(ref block.Ref) bool {
		return !m.TimeRange.Overlaps(ref.Info.TimeRange) || !m.keyRange.Overlaps(ref.Info.FirstKey, ref.Info.LastKey)
	})
	all := slices.Concat(refs, listRefs(m.copied), checked)
	return results, probe.VisitRowCopies(all, len(refs), fetch, func(found probe.RowCopy) {
		isInRound := found.Other < len(all)-len(checked)
		if isInRound && cmp.Or(found.Order, cmp.Compare(all[found.Probed].Object, all[found.Other].Object)) < 0 {
			return
		}
		if results[found.Probed] == nil {
			results[found.Probed] = make([]probe.Result, refs[found.Probed].Info.EntryCount)
		}
		results[found.Probed][found.Row].AddCopy(found.Order)
	})
}

// rewriteBlock adds to writer the rows of source whose results are probe.Absent, and uploads the earlier copies (T11).
func (m *localMerge) rewriteBlock(ctx context.Context, writer *block.ObjectWriter, source block.Source, results []probe.Result) error {
	earlierCopies := windowWriter{localMerge: m}
	key := outputKey{window: m.windows.getWindow(m.TimeRange.Max), hasEarlierCopies: true}
	entries := block.Merge([]block.Source{source}, block.ScanOptions{TimeRange: model.AllTime})
	defer entries.Close()
	for entries.Next() {
		run := entries.Run()
		absent, earlier := m.separateCopies(run, results[:len(run.Entries)])
		results = results[len(run.Entries):]
		if err := cmp.Or(writer.WriteRun(absent), earlierCopies.writeRun(ctx, key, earlier), m.slot.Checkpoint(ctx)); err != nil {
			return err
		}
	}
	if err := cmp.Or(entries.Err(), writer.EndSortedRun()); err != nil {
		return err
	}
	return earlierCopies.closeOutputs(ctx)
}

// loadedBlocks holds one range of each of some objects in memory.
type loadedBlocks struct {
	ranges      map[string]block.Read
	fetchOthers block.FetchFunc
}

// load reads the Blocks of sections, in one round trip.
func (l *loadedBlocks) load(sections []Section) error {
	l.ranges = map[string]block.Read{}
	var reads []block.Read
	for _, stored := range sections {
		start, end := stored.Summary.Offset+stored.Summary.Length, stored.Summary.Offset
		for _, info := range stored.Blocks {
			for _, extent := range info.Frames {
				if extent.Length > 0 {
					start = min(start, extent.Offset)
					end = max(end, extent.Offset+extent.Length)
				}
			}
		}
		l.ranges[stored.Key] = block.Read{Object: stored.Key, Offset: start, Data: bufferpool.Get(int(end - start))[:end-start]}
		reads = append(reads, l.ranges[stored.Key])
	}
	return l.fetchOthers(reads)
}

// fetch is a block.FetchFunc.
func (l *loadedBlocks) fetch(reads []block.Read) error {
	var others []block.Read
	for _, read := range reads {
		loaded := l.ranges[read.Object]
		if start := read.Offset - loaded.Offset; start >= 0 && start+int64(len(read.Data)) <= int64(len(loaded.Data)) {
			copy(read.Data, loaded.Data[start:])
		} else {
			others = append(others, read)
		}
	}
	return l.fetchOthers(others)
}

func (l *loadedBlocks) release() {
	for _, loaded := range l.ranges {
		bufferpool.Put(loaded.Data)
	}
}
