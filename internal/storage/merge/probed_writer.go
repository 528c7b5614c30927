package merge

import (
	"cmp"
	"context"
	"errors"
	"math"

	"ringlog/internal/block"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/sched/checkpoint"
	"ringlog/internal/storage/probe"
)

const (
	// A merge verifies holders of up to verifiedBytesPerInputByte times its size, which suffices to drop a repeated
	// import, plus minVerifiedBytes.
	verifiedBytesPerInputByte = 2
	minVerifiedBytes          = 1 << 20
	// lookaheadMemoryDivisor gives a probe.Lookahead its share of Budget.MergeBytes.
	lookaheadMemoryDivisor = 4
)

// probedWriter writes one day of a merge, and keeps the entries that a checked object has out of its own checked run
// (T7). It omits such a copy only after it has verified the whole holder in the bucket, which for a few resends would
// read every slice. Beyond a limit, it therefore writes copies to a spare run. So it does with an entry that precedes
// its checked copy in entry order, and must replace that one in results (T11), and with a probe.LateRetry.
//
// Until catalog.SpareFeature is active, it verifies every holder, and what must stay gets HasEarlierCopies.
type probedWriter struct {
	*localMerge
	timeRange       model.TimeRange
	checked, copies openObject
	// lookahead, if not nil, reads upcoming, which is opened by its first read.
	lookahead *probe.Lookahead
	upcoming  *block.Iterator

	// holders has the objects in which the current batch has copies.
	holders []*catalog.Object
	// isVerified has the holders that verifyHolders has found intact, and verifiedBytes their size.
	isVerified    map[catalog.ObjectID]bool
	verifiedBytes int64
	// hasUnverifiedHolder is set from the first copy on whose holder is not in isVerified.
	hasUnverifiedHolder bool
}

// openObject is the next object of a sorted run. Its zero value has no entry.
type openObject struct {
	writer *block.ObjectWriter
	// firstArrival is the earliest of the entries' last arrivals.
	firstArrival int64
	// precedesHolder is set if an entry is a probe.EarlierCopy.
	precedesHolder bool
}

// writeProbedRuns is writeSortedRun for a merge that has objects to probe.
func (m *localMerge) writeProbedRuns(ctx context.Context, timeRange model.TimeRange) error {
	entries, err := m.openEntries(ctx, timeRange)
	if err != nil {
		return err
	}
	defer entries.Close()
	w := probedWriter{localMerge: m, timeRange: timeRange, isVerified: map[catalog.ObjectID]bool{}}
	defer func() {
		if w.upcoming != nil {
			w.upcoming.Close()
		}
	}()
	prober := w.newProber(ctx)
	for entries.Next() {
		if err := prober.Add(entries.Run()); err != nil {
			return err
		}
		heldBytes := entries.GetKeyBytes() + w.checked.getLabelBytes() + w.copies.getLabelBytes()
		if err := cmp.Or(w.memory.reserveLabels(heldBytes+w.lookahead.GetMemoryBytes()), w.slot.Checkpoint(ctx)); err != nil {
			return err
		}
	}
	if err := cmp.Or(entries.Err(), prober.Flush()); err != nil {
		return err
	}
	m.output.DuplicateCount += entries.Stats().Duplicates
	return errors.Join(w.closeObject(ctx, &w.checked), w.closeObject(ctx, &w.copies))
}

func (o *openObject) getLabelBytes() int64 {
	if o.writer == nil {
		return 0
	}
	return o.writer.GetLabelBytes()
}

// newProber returns a Prober that reads each probed block about once, however many batches the inputs have.
func (w *probedWriter) newProber(ctx context.Context) *probe.Prober {
	objects, fetch := selectObjects(w.probed, w.keyRange, w.timeRange), w.newFetchFunc(ctx)
	find, batchBytes := probe.NewFinder(fetch), w.budget.GetWriterOptions(true).BlockBytes
	if sumDecodedBytes(w.Inputs) > int64(batchBytes) {
		readRun := func() (model.Run, error) { return w.readUpcomingRun(ctx) }
		w.lookahead = probe.NewLookahead(objects, fetch, readRun, w.budget.MergeBytes/lookaheadMemoryDivisor)
		find = w.lookahead.Find
	}
	prober := probe.New(objects, find, func(run model.Run, results []probe.Result, probeError error) error {
		if probeError == nil {
			probeError = w.verifyHolders(ctx)
		}
		if probeError != nil {
			return probeError
		}
		return w.divideRun(ctx, run, results)
	})
	prober.BatchBytes = batchBytes
	prober.OnCopy = func(holder *catalog.Object) { w.holders = append(w.holders, holder) }
	return prober
}

func (w *probedWriter) readUpcomingRun(ctx context.Context) (_ model.Run, err error) {
	if w.upcoming == nil {
		if w.upcoming, err = w.openHeads(ctx, w.timeRange); err != nil {
			return model.Run{}, err
		}
	}
	if !w.upcoming.Next() {
		return model.Run{}, w.upcoming.Err()
	}
	return w.upcoming.Run(), w.slot.Checkpoint(ctx)
}

// verifyHolders sets w.hasUnverifiedHolder unless the bucket has each of w.holders whole and intact. An operator
// abandons an object for damage in any of its parts, and the entries that were dropped as its copies would be lost too.
func (w *probedWriter) verifyHolders(ctx context.Context) error {
	for _, holder := range w.holders {
		if w.isVerified[holder.ID] || w.hasUnverifiedHolder {
			continue
		}
		w.verifiedBytes += holder.Size
		if w.allowsSpare && w.verifiedBytes > minVerifiedBytes+verifiedBytesPerInputByte*SumInputBytes(w.Inputs) {
			w.hasUnverifiedHolder = true
			break
		}
		if err := w.slot.RunBlocking(ctx, func() error { return w.verifyObject(ctx, holder) }); err != nil {
			return err
		}
		w.isVerified[holder.ID] = true
	}
	w.holders = nil
	return nil
}

// divideRun writes each entry of run according to its element of results. It reorders run.Entries.
func (w *probedWriter) divideRun(ctx context.Context, run model.Run, results []probe.Result) error {
	absent, kept := model.Run{Key: run.Key, Entries: run.Entries[:0]}, model.Run{Key: run.Key}
	for index, result := range results {
		switch {
		case result == probe.Absent:
			absent.Entries = append(absent.Entries, run.Entries[index])
		case result == probe.Copy && !w.hasUnverifiedHolder:
			w.output.DuplicateCount++
		default:
			kept.Entries = append(kept.Entries, run.Entries[index])
			w.copies.precedesHolder = w.copies.precedesHolder || result == probe.EarlierCopy
		}
	}
	return errors.Join(w.writeRun(ctx, &w.copies, kept), w.writeRun(ctx, &w.checked, absent))
}

func (w *probedWriter) writeRun(ctx context.Context, output *openObject, run model.Run) error {
	if len(run.Entries) == 0 {
		return nil
	}
	if output.writer == nil {
		options := w.budget.GetWriterOptions(true)
		options.HasSearchPrefix = false
		output.writer, output.firstArrival = block.NewObjectWriter(nil, options), math.MaxInt64
		output.writer.Checkpoints = checkpoint.NewCounter(func() error { return w.slot.Checkpoint(ctx) })
	}
	for index := range run.Entries {
		output.firstArrival = min(output.firstArrival, run.Entries[index].GetLastArrival())
	}
	if err := output.writer.WriteRun(run); err != nil {
		return err
	}
	if output.writer.Size() >= w.budget.ObjectBytes || output.writer.IsIndexFull() {
		return w.closeObject(ctx, output)
	}
	return nil
}

// closeObject uploads output unless it is empty, and resets it.
func (w *probedWriter) closeObject(ctx context.Context, output *openObject) error {
	if output.writer == nil {
		return nil
	}
	object := catalog.Object{IsChecked: output == &w.checked, IsPublishedOnTime: w.isOnTime(output.firstArrival)}
	if !object.IsChecked {
		object.IsSpare, object.HasEarlierCopies = w.allowsSpare, !w.allowsSpare
		object.HasOnlyLaterCopies = object.IsSpare && !output.precedesHolder
	}
	_, err := w.uploadObject(ctx, output.writer, object)
	*output = openObject{}
	return err
}
