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
}

// windowWriter divides merged entries among sorted runs by time window, and omits those that a checked object has (T7).
// An entry that precedes its checked copy in entry order must replace that one in results, so it goes to an unchecked
// run instead (T11). So does a probe.LateRetry.
//
// An omission needs a verification of the object with the other copy, so a round omits nothing, and writes a spare run instead. Until
// catalog.SpareFeature is active, it writes those entries like earlier copies, which compaction merges with their holders.
type windowWriter struct {
	*localMerge
	outputs         []openOutput
	probes          []*windowProbe
	hasDigestTables bool
	// verifiedKeys holds the keys of the probed objects that verifyProbedObject has found intact.
	verifiedKeys map[string]bool
}

// windowProbe is the probe of a window that has had an entry.
type windowProbe struct {
	*probe.Prober
	window model.TimeRange
	// hasFailed makes the window's open and later objects unchecked.
	hasFailed bool
}

// writeWindows uploads the output of a merge that has time windows or objects to probe. The first pass over its inputs
// writes the first maxWindowsPerPass windows that it meets, and lists the others.
func (m *localMerge) writeWindows(ctx context.Context) error {
	w := windowWriter{localMerge: m, hasDigestTables: m.consumeDigestCredit(), verifiedKeys: map[string]bool{}}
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
	w.probes = nil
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

func (w *windowWriter) newFinder(ctx context.Context, probed *windowProbe) probe.Finder {
	if w.windows == nil {
		return probe.NewVerifyingFinder(w.newFetchFunc(ctx, w.slot, false), func(key string) error { return w.verifyProbedObject(ctx, key) })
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

// verifyProbedObject returns nil if the bucket has the whole object with key, intact. An operator abandons an object
// for damage in any of its parts, and the entries that were dropped as copies of its entries would be lost with it.
func (w *windowWriter) verifyProbedObject(ctx context.Context, key string) error {
	if w.verifiedKeys[key] {
		return nil
	}
	object := &w.probed[slices.IndexFunc(w.probed, func(object catalog.Object) bool { return object.Key() == key })]
	if err := w.slot.RunBlocking(ctx, func() error { return w.verifyObject(ctx, object) }); err != nil {
		return err
	}
	w.verifiedKeys[key] = true
	return nil
}

func (w *windowWriter) addProbe(ctx context.Context, window model.TimeRange) *windowProbe {
	probed := &windowProbe{window: window}
	probed.Prober = probe.New(selectObjects(w.probed, w.keyRange, window), w.newFinder(ctx, probed), func(run model.Run, results []probe.Result, probeError error) error {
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
	earlier, spare := model.Run{Key: run.Key}, model.Run{Key: run.Key}
	for index, result := range results {
		switch {
		case result == probe.Absent:
			absent.Entries = append(absent.Entries, run.Entries[index])
		case result == probe.Copy && w.windows == nil:
			w.output.DuplicateCount++
		case result == probe.EarlierCopy || !w.allowsSpare:
			earlier.Entries = append(earlier.Entries, run.Entries[index])
		default:
			spare.Entries = append(spare.Entries, run.Entries[index])
		}
		if result == probe.Copy {
			w.digestCredits.Store(digestPartCount)
		}
	}
	return errors.Join(w.writeRun(ctx, outputKey{window: window}, absent),
		w.writeRun(ctx, outputKey{window: window, hasEarlierCopies: true}, earlier),
		w.writeRun(ctx, outputKey{window: window, isSpare: true}, spare))
}

func (w *windowWriter) writeRun(ctx context.Context, key outputKey, run model.Run) error {
	if len(run.Entries) == 0 {
		return nil
	}
	index := slices.IndexFunc(w.outputs, func(output openOutput) bool { return output.outputKey == key })
	if index < 0 {
		index = len(w.outputs)
		w.outputs = append(w.outputs, openOutput{
			outputKey: key, writer: block.NewObjectWriter(nil, w.budget.GetWriterOptions(w.isDense(key))), firstArrival: math.MaxInt64,
		})
		w.outputs[index].writer.Checkpoints = checkpoint.NewCounter(func() error { return w.slot.Checkpoint(ctx) })
	}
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
		IsSpare:          output.isSpare, HasOnlyLaterCopies: output.isSpare,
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
