package merge

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"

	"ringlog/internal/block"
	"ringlog/internal/catalog"
	"ringlog/internal/memory/bufferpool"
	"ringlog/internal/model"
	"ringlog/internal/prefetch"
	"ringlog/internal/replica"
	"ringlog/internal/sched"
	"ringlog/internal/sched/checkpoint"
	"ringlog/internal/storage/probe"
	"ringlog/internal/storage/table"
)

// A slice is some records of a large tenant, which the replica that holds them encodes once. It sorts their entries in memory, and
// asks the tenant's tables which of them are new. It reads no stored object, so a resent line costs what a new one does.
//
// Each kind of entry gets one sorted run for each day. New entries are checked, and copies spare. Those that no table covers are
// left to compaction, in the fast encoding. Late entries within the horizon get no run of their own, because a commit of objects
// that end at different times would rewrite several pages of the manifest.

// WriteSlice is the function that table.Service.PublishSlice calls. records includes those of slice.Source.
func (m *Merger) WriteSlice(ctx context.Context, records []*replica.Record, slice *table.Slice) (duplicateCount int64, _ error) {
	section := Section{Summary: model.Section{Tenant: records[0].Tenant, TimeRange: model.EmptyTimeRange}}
	for _, record := range records {
		if summary := &section.Summary; slice.Source.IDs.Contains(record.ID) {
			section.records, summary.TimeRange = append(section.records, record), summary.TimeRange.Union(record.TimeRange)
			summary.Length += int64(record.Size)
			summary.EntryCount += int64(record.EntryCount)
			summary.RawBytes += int64(record.RawBytes)
		}
	}
	job := Job{Inputs: []Input{{section}}, TimeRange: model.AllTime, IsDense: true, Class: sched.Round, slice: slice}
	output, err := m.writeMerge(ctx, job, slice.NewObject)
	return output.DuplicateCount, err
}

// sliceRun names a sorted run of a slice.
type sliceRun struct {
	kind table.Kind
	day  int64
}

// sliceWriter is one attempt at a slice.
type sliceWriter struct {
	*localMerge
	sorter *recordSorter
	// entries holds the distinct entries in the order of a merge. rows is parallel to it.
	entries []sortedEntry
	rows    []table.Row
	// objectRows and objectArrivals are parallel to output.Objects.
	objectRows     [][]table.Row
	objectArrivals []model.TimeRange
}

// writeSlice uploads the objects of m.slice, and adds them to it.
func (m *localMerge) writeSlice(ctx context.Context) error {
	sorter, err := m.sortRecords(ctx)
	if err != nil {
		return err
	}
	defer sorter.Close()
	w := sliceWriter{localMerge: m, sorter: sorter}
	if err := w.computeRows(ctx); err != nil {
		return err
	}
	var kinds []table.Kind
	if err := m.slot.RunBlocking(ctx, func() (err error) {
		kinds, err = m.slice.ClaimRows(ctx, w.rows)
		return err
	}); err != nil {
		return err
	}
	indexesByRun := map[sliceRun][]uint32{}
	for index, sorted := range w.entries {
		run := sliceRun{kinds[index], GetDay(sorter.entries[sorted.index].Timestamp)}
		if run.kind != table.KindCommitted {
			indexesByRun[run] = append(indexesByRun[run], uint32(index))
		}
	}
	// Final blocks take about half the bytes of their records. Growth by append would copy them five times.
	w.buffer = bufferpool.Get(int(min(SumInputBytes(m.Inputs)*2/3, m.budget.ObjectBytes)))
	placementKey := m.findOwnPlacementKey(m.Inputs[0][0].Summary.Tenant)
	for _, run := range slices.SortedFunc(maps.Keys(indexesByRun), func(a, b sliceRun) int {
		return cmp.Or(cmp.Compare(a.kind, b.kind), cmp.Compare(a.day, b.day))
	}) {
		template := catalog.Object{
			SortedRun: max(m.environment.Random(), 1), CreatedAt: m.environment.Now().Unix(),
			IsChecked: run.kind == table.KindNew, IsSpare: run.kind == table.KindCopy, IsDense: run.kind != table.KindUnchecked,
		}
		if template.IsDense {
			template.PlacementKey = placementKey
		}
		for indexes := indexesByRun[run]; len(indexes) > 0; {
			if indexes, err = w.writeObject(ctx, template, indexes); err != nil {
				return err
			}
		}
	}
	if err := m.sendUploadBatch(ctx); err != nil {
		return err
	}
	bufferpool.Put(w.buffer)
	for index, object := range m.output.Objects {
		object.IsSealed = isFinishedSpareObject(&object)
		m.slice.AddObject(object, w.objectRows[index], w.objectArrivals[index])
	}
	m.output.DuplicateCount = sorter.duplicateCount
	return nil
}

// computeRows sets w.entries and w.rows.
func (w *sliceWriter) computeRows(ctx context.Context) error {
	sorter := w.sorter
	w.entries, w.rows = make([]sortedEntry, 0, len(sorter.entries)), make([]table.Row, 0, len(sorter.entries))
	for streamIndex, stream := range sorter.streams {
		for _, index := range sorter.sortEntries(stream.indexes) {
			w.entries = append(w.entries, sortedEntry{uint32(streamIndex), index})
		}
		if err := w.slot.Checkpoint(ctx); err != nil {
			return err
		}
	}
	var hasher table.Hasher
	var key model.StreamKey
	for position, sorted := range w.entries {
		w.prefetchEntries(position)
		if position == 0 || sorted.stream != w.entries[position-1].stream {
			key = append(key[:0], sorter.streams[sorted.stream].key...)
			hasher.SetKey(key)
		}
		if hasher.AddEntry(&sorter.entries[sorted.index]) {
			w.rows = append(w.rows, hasher.TakeRows()...)
		}
		if position%rowsPerCheckpoint == 0 {
			if err := w.slot.Checkpoint(ctx); err != nil {
				return err
			}
		}
	}
	w.rows = append(w.rows, hasher.TakeRows()...)
	return nil
}

// rowsPerCheckpoint takes under a tenth of a millisecond for ordinary lines.
const rowsPerCheckpoint = 64

// prefetchEntries starts to load what soon follows position in w.entries. The sorter holds the entries in the order of
// their records, so each would otherwise wait for memory twice: for its fields, and then for its line.
func (w *sliceWriter) prefetchEntries(position int) {
	const lineDistance, entryDistance, maxLineBytes = 3, 8, 2 << 10
	if position+entryDistance < len(w.entries) {
		prefetch.LoadElement(w.sorter.entries, w.entries[position+entryDistance].index)
		line := w.sorter.entries[w.entries[position+lineDistance].index].Line
		prefetch.LoadBytes(line[:min(len(line), maxLineBytes)])
	}
}

// sortedEntry holds indexes of recordSorter.streams and recordSorter.entries.
type sortedEntry struct{ stream, index uint32 }

// writeObject uploads the first of indexes, which select from w.entries, as one object like template. It returns the others.
func (w *sliceWriter) writeObject(ctx context.Context, template catalog.Object, indexes []uint32) (remaining []uint32, err error) {
	writer := block.NewObjectWriter(w.buffer, w.budget.GetWriterOptions(template.IsDense))
	writer.Checkpoints = checkpoint.NewCounter(func() error { return w.slot.Checkpoint(ctx) })
	rows, firstArrival := make([]table.Row, 0, len(indexes)), int64(math.MaxInt64)
	arrivals := model.EmptyTimeRange
	var run model.Run
	for len(indexes) > 0 && (len(rows) == 0 || writer.Size() < w.budget.ObjectBytes && !writer.IsIndexFull()) {
		stream := w.entries[indexes[0]].stream
		run.Key, run.Entries = append(run.Key[:0], w.sorter.streams[stream].key...), run.Entries[:0]
		for size := 0; size < sortedRunBytes && len(indexes) > 0 && w.entries[indexes[0]].stream == stream; indexes = indexes[1:] {
			w.prefetchEntries(int(indexes[0]))
			entry := &w.sorter.entries[w.entries[indexes[0]].index]
			run.Entries, rows = append(run.Entries, *entry), append(rows, w.rows[indexes[0]])
			arrivals = arrivals.Union(model.TimeRange{Min: entry.Arrival, Max: entry.Arrival})
			firstArrival, size = min(firstArrival, entry.GetLastArrival()), size+sortedEntryBytes+len(entry.Line)+len(entry.Metadata)
		}
		if err := cmp.Or(writer.WriteRun(run), w.memory.reserveLabels(w.sorter.keyBytes+writer.GetLabelBytes()), w.slot.Checkpoint(ctx)); err != nil {
			return nil, err
		}
	}
	template.IsPublishedOnTime = w.isOnTime(firstArrival)
	w.objectRows, w.objectArrivals = append(w.objectRows, rows), append(w.objectArrivals, arrivals)
	w.buffer, err = w.uploadObject(ctx, writer, template)
	return indexes, err
}

// isOnTime returns catalog.Object.IsPublishedOnTime. firstArrival is the earliest of the entries' last arrivals.
func (m *Merger) isOnTime(firstArrival int64) bool {
	return firstArrival >= m.environment.Now().Add(-probe.MaxCopyDelay).UnixMicro()
}
