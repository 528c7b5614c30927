package merge

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sort"

	"ringlog/internal/block"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/sched/checkpoint"
	"ringlog/internal/storage/probe"
)

const (
	// maxWindowsPerPass bounds the windows whose objects a merge builds at once. Entries come in stream order, so a window
	// stays open until the end of a pass over the inputs, and further windows need further passes.
	maxWindowsPerPass = 64
	// maxProbedEntries bounds the size of the objects that a round's part probes for one window, so that widely scattered
	// timestamps cannot delay publishing. Opening an object counts as objectOverheadEntries.
	maxProbedEntries      = 16 << 20
	objectOverheadEntries = 4 << 10
	// A merge verifies holders of up to verifiedBytesPerInputByte times its size, which suffices to drop a repeated import, plus
	// minVerifiedBytes.
	verifiedBytesPerInputByte = 2
	minVerifiedBytes          = 1 << 20
	// lookaheadMemoryDivisor gives a probe.Lookahead its share of Budget.MergeBytes.
	lookaheadMemoryDivisor = 4
)

var errProbeLimit = errors.New("the entries overlap too many checked objects")

// outputKey names a sorted run in the output of a merge.
type outputKey struct {
	window                    model.TimeRange
	hasEarlierCopies, isSpare bool
}

// openOutput is the object of a sorted run that is being built.
type openOutput struct {
	outputKey
	writer      *block.ObjectWriter
	digestTable []byte
	// firstArrival is the earliest of the entries' last arrivals.
	firstArrival int64
	// precedesHolder is set in a spare object with a probe.EarlierCopy.
	precedesHolder bool
}

// windowWriter divides merged entries among sorted runs by time window, and keeps those that a checked object has out of its
// checked runs (T7). It omits such a copy only after it has verified the whole holder in the bucket, which for a few resends would
// read every slice. Beyond maxVerifiedBytes, it therefore writes copies to a spare run. So it does with an entry that precedes its
// checked copy in entry order, and must replace that one in results (T11), and with a probe.LateRetry.
//
// Until catalog.SpareFeature is active, every holder is verified, and what must stay goes to a run with HasEarlierCopies.
type windowWriter struct {
	*localMerge
	outputs         []openOutput
	probes          []*windowProbe
	hasDigestTables bool
	// isVerified holds the probed objects that verifyHolder has found intact, and verifiedBytes their size.
	isVerified    map[catalog.ObjectID]bool
	verifiedBytes int64
	// hasUnverifiedHolder is set from the first copy on whose holder is not in isVerified.
	hasUnverifiedHolder bool
}

// windowProbe is the probe of a window that has had an entry.
type windowProbe struct {
	*probe.Prober
	window model.TimeRange
	// hasFailed makes the window's open and later objects unchecked.
	hasFailed bool
	// holders has the objects in which the current batch has copies.
	holders []*catalog.Object
	// lookahead, if not nil, reads upcoming, which is opened by its first read.
	lookahead *probe.Lookahead
	upcoming  *block.Iterator
}

// writeWindows uploads the output of a merge that has time windows or objects to probe. The first pass over its inputs
// writes the first maxWindowsPerPass windows that it meets, and lists the others.
func (m *localMerge) writeWindows(ctx context.Context) error {
	w := windowWriter{localMerge: m, hasDigestTables: m.consumeDigestCredit(), isVerified: map[catalog.ObjectID]bool{}, hasUnverifiedHolder: m.windows != nil}
	isInFirstPass := map[model.TimeRange]bool{}
	var remaining []model.TimeRange
	duplicateCount, err := w.runPass(ctx, m.TimeRange, func(window model.TimeRange) bool {
		if _, isKnown := isInFirstPass[window]; !isKnown {
			isInFirstPass[window] = len(isInFirstPass) < maxWindowsPerPass
			if !isInFirstPass[window] {
				remaining = append(remaining, window)
			}
		}
		return isInFirstPass[window]
	})
	if err != nil {
		return err
	}
	m.output.DuplicateCount += duplicateCount
	slices.SortFunc(remaining, func(a, b model.TimeRange) int { return cmp.Compare(a.Min, b.Min) })
	for windows := range slices.Chunk(remaining, maxWindowsPerPass) {
		timeRange := windows[0].Union(windows[len(windows)-1]).Intersect(m.TimeRange)
		if _, err := w.runPass(ctx, timeRange, func(window model.TimeRange) bool { return !isInFirstPass[window] }); err != nil {
			return err
		}
	}
	return nil
}

// runPass uploads the entries of timeRange whose windows are selected. duplicateCount is that among the inputs in all of
// timeRange.
func (w *windowWriter) runPass(ctx context.Context, timeRange model.TimeRange, isSelected func(window model.TimeRange) bool,
) (duplicateCount int64, err error) {
	entries, err := w.openEntries(ctx, timeRange)
	if err != nil {
		return 0, err
	}
	defer entries.Close()
	defer w.closeProbes()
	for entries.Next() {
		for run := w.edges.trimRun(entries.Run()); len(run.Entries) > 0; {
			window := w.windows.getWindow(run.Entries[0].Timestamp)
			count := sort.Search(len(run.Entries), func(index int) bool { return run.Entries[index].Timestamp > window.Max })
			if isSelected(window) {
				if err := w.addRun(ctx, window, model.Run{Key: run.Key, Entries: run.Entries[:count]}); err != nil {
					return 0, err
				}
			}
			run.Entries = run.Entries[count:]
		}
		if err := cmp.Or(w.memory.reserveLabels(entries.GetKeyBytes()+w.sumLabelBytes()), w.slot.Checkpoint(ctx)); err != nil {
			return 0, err
		}
	}
	if err := entries.Err(); err != nil {
		return 0, err
	}
	for _, probed := range w.probes {
		if err := probed.Flush(); err != nil {
			return 0, err
		}
	}
	return entries.Stats().Duplicates, w.closeOutputs(ctx)
}

// findProbe returns nil if window has no probe.
func (w *windowWriter) findProbe(window model.TimeRange) *windowProbe {
	for _, probed := range w.probes {
		if probed.window == window {
			return probed
		}
	}
	return nil
}

func (w *windowWriter) newFinder(ctx context.Context, probed *windowProbe, objects []catalog.Object) probe.Finder {
	if w.windows == nil {
		return w.newLookaheadFinder(ctx, probed, objects)
	}
	find := probe.NewFinder(w.newFetchFunc(ctx, w.slot, true))
	var entryCount int64
	return func(objects []catalog.Object, runs []model.Run, visit probe.VisitFunc) error {
		for index := range objects {
			entryCount += objects[index].Section.EntryCount + objectOverheadEntries
		}
		if entryCount > maxProbedEntries || probed.hasFailed {
			return errProbeLimit
		}
		remaining, err := w.filterOnBuilders(ctx, objects, runs)
		if err != nil || len(remaining) == 0 {
			return err
		}
		return find(remaining, runs, visit)
	}
}

// newLookaheadFinder returns a Finder that reads each block of objects about once, however many batches the inputs have.
func (w *windowWriter) newLookaheadFinder(ctx context.Context, probed *windowProbe, objects []catalog.Object) probe.Finder {
	fetch := w.newFetchFunc(ctx, w.slot, false)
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

func (w *windowWriter) closeProbes() {
	for _, probed := range w.probes {
		if probed.upcoming != nil {
			probed.upcoming.Close()
		}
	}
	w.probes = nil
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

func (w *windowWriter) addProbe(ctx context.Context, window model.TimeRange) *windowProbe {
	probed, objects := &windowProbe{window: window}, selectObjects(w.probed, w.keyRange, window)
	probed.Prober = probe.New(objects, w.newFinder(ctx, probed, objects), func(run model.Run, results []probe.Result, probeError error) error {
		if probeError == nil {
			probeError, probed.holders = w.verifyHolders(ctx, probed.holders), nil
		}
		if probeError == nil {
			return w.writeProbedRun(ctx, window, run, results)
		}
		if w.windows == nil || ctx.Err() != nil {
			return probeError
		}
		// A damaged object must not stop the publishing of its tenant.
		if !probed.hasFailed {
			w.config.Logger.Info("a round leaves entries unchecked until compaction", "error", probeError)
		}
		probed.hasFailed = true
		return w.writeRun(ctx, outputKey{window: window}, run)
	})
	probed.BatchBytes = w.budget.GetWriterOptions(true).BlockBytes
	probed.OnCopy = func(holder *catalog.Object) { probed.holders = append(probed.holders, holder) }
	w.probes = append(w.probes, probed)
	return probed
}

// addRun writes run, which lies in window, now or after its probe.
func (w *windowWriter) addRun(ctx context.Context, window model.TimeRange, run model.Run) error {
	if key := (outputKey{window: window, isSpare: w.IsSpare}); key.isSpare || !w.isDense(key) {
		return w.writeRun(ctx, key, run)
	}
	probed := w.findProbe(window)
	if probed == nil {
		probed = w.addProbe(ctx, window)
	}
	return probed.Add(run)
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
		if result == probe.Copy {
			w.digestCredits.Store(digestPartCount)
		}
	}
	isSpare := w.allowsSpare && (w.windows == nil || !precedesHolder)
	keptKey := outputKey{window: window, hasEarlierCopies: !isSpare, isSpare: isSpare}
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
	writer := block.NewObjectWriter(nil, w.budget.GetWriterOptions(w.isDense(key)))
	writer.Checkpoints = checkpoint.NewCounter(func() error { return w.slot.Checkpoint(ctx) })
	w.outputs = append(w.outputs, openOutput{outputKey: key, writer: writer, firstArrival: math.MaxInt64})
	return len(w.outputs) - 1
}

func (w *windowWriter) writeRun(ctx context.Context, key outputKey, run model.Run) error {
	if len(run.Entries) == 0 {
		return nil
	}
	index := w.ensureOutput(ctx, key)
	if w.hasDigestTables && !key.isSpare {
		w.outputs[index].digestTable = probe.AppendDigestRows(w.outputs[index].digestTable, run.Entries)
	}
	if !key.isSpare && !key.hasEarlierCopies {
		w.output.SharedHashes = appendSharedHashes(w.output.SharedHashes, run, w.sharedRanges)
	}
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
	for _, probed := range w.probes {
		size += probed.lookahead.GetMemoryBytes()
	}
	return size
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

func (w *windowWriter) isDense(key outputKey) bool {
	return w.windows.getProbedRange().Contains(key.window.Min)
}

// closeOutput uploads w.outputs[index], and removes it.
func (w *windowWriter) closeOutput(ctx context.Context, index int) error {
	output := w.outputs[index]
	w.outputs = slices.Delete(w.outputs, index, index+1)
	probed := w.findProbe(output.window)
	_, err := w.uploadObject(ctx, output.writer, catalog.Object{
		HasEarlierCopies: output.hasEarlierCopies,
		IsChecked:        probed != nil && !probed.hasFailed && !output.hasEarlierCopies && !output.isSpare,
		IsSpare:          output.isSpare, HasOnlyLaterCopies: output.isSpare && !output.precedesHolder,
		IsPublishedOnTime: w.isOnTime(output.firstArrival),
	})
	if err != nil {
		return err
	}
	return w.cacheDigests(ctx, output.digestTable)
}

func (w *windowWriter) closeOutputs(ctx context.Context) error {
	for len(w.outputs) > 0 {
		if err := w.closeOutput(ctx, 0); err != nil {
			return err
		}
	}
	return nil
}
