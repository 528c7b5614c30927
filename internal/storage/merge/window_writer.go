package merge

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	"ringlog/internal/block"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/sched/checkpoint"
	"ringlog/internal/storage/probe"
)

const (
	// A merge verifies holders of up to verifiedBytesPerInputByte times its size, which suffices to drop a repeated import, plus
	// minVerifiedBytes.
	verifiedBytesPerInputByte = 2
	minVerifiedBytes          = 1 << 20
	// lookaheadMemoryDivisor gives a probe.Lookahead its share of Budget.MergeBytes.
	lookaheadMemoryDivisor = 4
)

// getDayOf returns the timestamps that share a sorted run with timestamp: its window.
func getDayOf(timestamp int64) model.TimeRange { return GetDayRange(GetDay(timestamp)) }

// outputKey names a sorted run in the output of a merge.
type outputKey struct {
	window                    model.TimeRange
	hasEarlierCopies, isSpare bool
}

// openOutput is the object of a sorted run that is being built.
type openOutput struct {
	outputKey
	writer *block.ObjectWriter
	// firstArrival is the earliest of the entries' last arrivals.
	firstArrival int64
	// precedesHolder is set in a spare object with a probe.EarlierCopy.
	precedesHolder bool
}

// windowWriter divides merged entries among sorted runs by day, and keeps those that a checked object has out of its
// checked runs (T7). It omits such a copy only after it has verified the whole holder in the bucket, which for a few resends would
// read every slice. Beyond maxVerifiedBytes, it therefore writes copies to a spare run. So it does with an entry that precedes its
// checked copy in entry order, and must replace that one in results (T11), and with a probe.LateRetry.
//
// Until catalog.SpareFeature is active, every holder is verified, and what must stay goes to a run with HasEarlierCopies.
type windowWriter struct {
	*localMerge
	outputs []openOutput
	probe   *windowProbe
	// isVerified holds the probed objects that verifyHolder has found intact, and verifiedBytes their size.
	isVerified    map[catalog.ObjectID]bool
	verifiedBytes int64
	// hasUnverifiedHolder is set from the first copy on whose holder is not in isVerified.
	hasUnverifiedHolder bool
}

// windowProbe is the probe of one window.
type windowProbe struct {
	*probe.Prober
	window model.TimeRange
	// holders has the objects in which the current batch has copies.
	holders []*catalog.Object
	// lookahead, if not nil, reads upcoming, which is opened by its first read.
	lookahead *probe.Lookahead
	upcoming  *block.Iterator
}

// writeWindows uploads the output of a merge that has objects to probe, with one pass over the inputs for each day.
func (m *localMerge) writeWindows(ctx context.Context) error {
	w := windowWriter{localMerge: m, isVerified: map[catalog.ObjectID]bool{}}
	days, err := m.findDays(ctx)
	if err != nil {
		return err
	}
	for _, day := range days {
		duplicateCount, err := w.runPass(ctx, GetDayRange(day))
		if err != nil {
			return err
		}
		m.output.DuplicateCount += duplicateCount
	}
	return nil
}

// runPass uploads the entries of window. duplicateCount is that among the inputs.
func (w *windowWriter) runPass(ctx context.Context, window model.TimeRange) (duplicateCount int64, err error) {
	entries, err := w.openEntries(ctx, window.Intersect(w.TimeRange))
	if err != nil {
		return 0, err
	}
	defer entries.Close()
	w.probe = w.newProbe(ctx, window)
	defer w.probe.close()
	for entries.Next() {
		if err := w.probe.Add(entries.Run()); err != nil {
			return 0, err
		}
		if err := cmp.Or(w.memory.reserveLabels(entries.GetKeyBytes()+w.sumLabelBytes()), w.slot.Checkpoint(ctx)); err != nil {
			return 0, err
		}
	}
	if err := entries.Err(); err != nil {
		return 0, err
	}
	if err := w.probe.Flush(); err != nil {
		return 0, err
	}
	return entries.Stats().Duplicates, w.closeOutputs(ctx)
}

// newLookaheadFinder returns a Finder that reads each block of objects about once, however many batches the inputs have.
func (w *windowWriter) newLookaheadFinder(ctx context.Context, probed *windowProbe, objects []catalog.Object) probe.Finder {
	fetch := w.newFetchFunc(ctx)
	if sumDecodedBytes(w.Inputs) <= int64(w.budget.GetWriterOptions(true).BlockBytes) {
		return probe.NewFinder(fetch)
	}
	probed.lookahead = probe.NewLookahead(objects, fetch, func() (model.Run, error) {
		if probed.upcoming == nil {
			var err error
			if probed.upcoming, err = w.openHeads(ctx, probed.window.Intersect(w.TimeRange)); err != nil {
				return model.Run{}, err
			}
		}
		if !probed.upcoming.Next() {
			return model.Run{}, probed.upcoming.Err()
		}
		return probed.upcoming.Run(), w.slot.Checkpoint(ctx)
	}, w.budget.MergeBytes/lookaheadMemoryDivisor)
	return probed.lookahead.Find
}

func (p *windowProbe) close() {
	if p.upcoming != nil {
		p.upcoming.Close()
	}
}

// verifyHolders sets w.hasUnverifiedHolder unless the bucket has each of holders whole and intact. An operator abandons an object
// for damage in any of its parts, and the entries that were dropped as copies of its entries would be lost with it.
func (w *windowWriter) verifyHolders(ctx context.Context, holders []*catalog.Object) error {
	for _, holder := range holders {
		if w.isVerified[holder.ID] || w.hasUnverifiedHolder {
			continue
		}
		w.verifiedBytes += holder.Size
		if w.allowsSpare && w.verifiedBytes > minVerifiedBytes+verifiedBytesPerInputByte*SumInputBytes(w.Inputs) {
			w.hasUnverifiedHolder = true
			return nil
		}
		if err := w.slot.RunBlocking(ctx, func() error { return w.verifyObject(ctx, holder) }); err != nil {
			return err
		}
		w.isVerified[holder.ID] = true
	}
	return nil
}

func (w *windowWriter) newProbe(ctx context.Context, window model.TimeRange) *windowProbe {
	probed, objects := &windowProbe{window: window}, selectObjects(w.probed, w.keyRange, window)
	probed.Prober = probe.New(objects, w.newLookaheadFinder(ctx, probed, objects), func(run model.Run, results []probe.Result, probeError error) error {
		if probeError == nil {
			probeError, probed.holders = w.verifyHolders(ctx, probed.holders), nil
		}
		if probeError != nil {
			return probeError
		}
		return w.writeProbedRun(ctx, window, run, results)
	})
	probed.BatchBytes = w.budget.GetWriterOptions(true).BlockBytes
	probed.OnCopy = func(holder *catalog.Object) { probed.holders = append(probed.holders, holder) }
	return probed
}

// writeProbedRun divides run by results. It reorders run.Entries.
func (w *windowWriter) writeProbedRun(ctx context.Context, window model.TimeRange, run model.Run, results []probe.Result) error {
	absent := model.Run{Key: run.Key, Entries: run.Entries[:0]}
	kept, precedesHolder := model.Run{Key: run.Key}, false
	for index, result := range results {
		switch {
		case result == probe.Absent:
			absent.Entries = append(absent.Entries, run.Entries[index])
		case result == probe.Copy && !w.hasUnverifiedHolder:
			w.output.DuplicateCount++
		default:
			kept.Entries, precedesHolder = append(kept.Entries, run.Entries[index]), precedesHolder || result == probe.EarlierCopy
		}
	}
	keptKey := outputKey{window: window, hasEarlierCopies: !w.allowsSpare, isSpare: w.allowsSpare}
	if precedesHolder {
		w.outputs[w.ensureOutput(ctx, keptKey)].precedesHolder = true
	}
	return errors.Join(w.writeRun(ctx, keptKey, kept), w.writeRun(ctx, outputKey{window: window}, absent))
}

// ensureOutput returns the index of the open output with key.
func (w *windowWriter) ensureOutput(ctx context.Context, key outputKey) int {
	if index := slices.IndexFunc(w.outputs, func(output openOutput) bool { return output.outputKey == key }); index >= 0 {
		return index
	}
	writer := block.NewObjectWriter(nil, w.budget.GetWriterOptions(true))
	writer.Checkpoints = checkpoint.NewCounter(func() error { return w.slot.Checkpoint(ctx) })
	w.outputs = append(w.outputs, openOutput{outputKey: key, writer: writer, firstArrival: math.MaxInt64})
	return len(w.outputs) - 1
}

func (w *windowWriter) writeRun(ctx context.Context, key outputKey, run model.Run) error {
	if len(run.Entries) == 0 {
		return nil
	}
	index := w.ensureOutput(ctx, key)
	output := &w.outputs[index]
	for entryIndex := range run.Entries {
		output.firstArrival = min(output.firstArrival, run.Entries[entryIndex].GetLastArrival())
	}
	writer := output.writer
	if err := writer.WriteRun(run); err != nil {
		return err
	}
	if writer.Size() >= w.budget.ObjectBytes || writer.IsIndexFull() {
		return w.closeOutput(ctx, index)
	}
	return w.limitOpenOutputs(ctx)
}

func (w *windowWriter) sumLabelBytes() (size int64) {
	for _, output := range w.outputs {
		size += output.writer.GetLabelBytes()
	}
	return size + w.probe.lookahead.GetMemoryBytes()
}

// limitOpenOutputs closes the largest output if several together have more memory than the merge has for its output.
func (w *windowWriter) limitOpenOutputs(ctx context.Context) error {
	var largestIndex int
	var totalBytes, largestBytes int64
	for index, output := range w.outputs {
		size := output.writer.GetMemoryBytes()
		totalBytes += size
		if size > largestBytes {
			largestIndex, largestBytes = index, size
		}
	}
	if len(w.outputs) > 1 && totalBytes > w.budget.MergeBytes/2 {
		return w.closeOutput(ctx, largestIndex)
	}
	return nil
}

// closeOutput uploads w.outputs[index], and removes it.
func (w *windowWriter) closeOutput(ctx context.Context, index int) error {
	output := w.outputs[index]
	w.outputs = slices.Delete(w.outputs, index, index+1)
	_, err := w.uploadObject(ctx, output.writer, catalog.Object{
		HasEarlierCopies: output.hasEarlierCopies,
		IsChecked:        !output.hasEarlierCopies && !output.isSpare,
		IsSpare:          output.isSpare, HasOnlyLaterCopies: output.isSpare && !output.precedesHolder,
		IsPublishedOnTime: w.isOnTime(output.firstArrival),
	})
	return err
}

func (w *windowWriter) closeOutputs(ctx context.Context) error {
	for len(w.outputs) > 0 {
		if err := w.closeOutput(ctx, 0); err != nil {
			return err
		}
	}
	return nil
}
