package merge

import (
	"context"
	"slices"
	"sort"
	"time"
)

// A sorted run is ordered by stream, so a search of one minute reads most of each run that covers it. A large merge
// therefore writes one run for each slice of time, with one pass over the inputs that overlap the slice.

const (
	minSliceDuration = time.Minute
	// maxPassCount bounds how often a merge decodes its mean input byte. The final encoding counts densePassWeight times.
	maxPassCount    = 16
	densePassWeight = 8
)

// FindTimeCuts returns, in order, the timestamps that divide inputs into slices of at most about sliceBytes. If that takes too
// many passes, the slices are longer, and needsSecondCut says whether another merge of the result is worth its cost.
func FindTimeCuts(inputs []Input, sliceBytes int64) (cuts []int64, needsSecondCut bool) {
	sections := slices.Concat(inputs...)
	totalBytes := SumInputBytes(inputs)
	timeRange := getInputTimeRange(inputs)
	firstSecond, lastSecond := timeRange.Min/int64(time.Second), timeRange.Max/int64(time.Second)
	getTimestamp := func(index int) int64 { return (firstSecond + int64(index)) * int64(time.Second) }
	for sliceCount := (totalBytes + sliceBytes - 1) / sliceBytes; sliceCount > 1; sliceCount = (sliceCount + 1) / 2 {
		cuts = nil
		for index := int64(1); index < sliceCount; index++ {
			cut := getTimestamp(sort.Search(int(lastSecond-firstSecond), func(second int) bool {
				return estimateBytesBefore(sections, getTimestamp(second)) >= float64(totalBytes/sliceCount*index)
			}))
			if cuts == nil || cut-cuts[len(cuts)-1] >= int64(minSliceDuration) {
				cuts = append(cuts, cut)
			}
		}
		if estimateDecodingCost(sections, cuts) <= maxPassCount*totalBytes {
			return cuts, needsSecondCut
		}
		needsSecondCut = !slices.ContainsFunc(sections, func(stored Section) bool { return stored.IsDense })
	}
	return nil, false
}

// estimateBytesBefore assumes that the entries of each section are uniform in time.
func estimateBytesBefore(sections []Section, timestamp int64) (size float64) {
	for index := range sections {
		summary := &sections[index].Summary
		start, end := float64(summary.TimeRange.Min), float64(summary.TimeRange.Max)
		size += float64(summary.Length) * min(max((float64(timestamp)-start)/(end-start+1), 0), 1)
	}
	return size
}

// estimateDecodingCost returns the weighted bytes of sections that the passes between cuts read.
func estimateDecodingCost(sections []Section, cuts []int64) (cost int64) {
	for _, stored := range sections {
		first, _ := slices.BinarySearch(cuts, stored.Summary.TimeRange.Min)
		last, _ := slices.BinarySearch(cuts, stored.Summary.TimeRange.Max)
		passCount := int64(last - first + 1)
		if stored.IsDense {
			passCount *= densePassWeight
		}
		cost += passCount * stored.Summary.Length
	}
	return cost
}

// RunInTimeSlices is Run with a new sorted run from each of cuts on. The slices share no entry, so one commit may add them all (I13).
func (m *Merger) RunInTimeSlices(ctx context.Context, job Job, cuts []int64) (Output, error) {
	outputs := make([]Output, len(cuts)+1)
	err := m.environment.RunUntilError(ctx, len(outputs), job.Workers.CountSlots(), func(ctx context.Context, index int) (err error) {
		sliceJob := job
		if index > 0 {
			sliceJob.TimeRange.Min = max(job.TimeRange.Min, cuts[index-1])
		}
		if index < len(cuts) {
			sliceJob.TimeRange.Max = min(job.TimeRange.Max, cuts[index]-1)
		}
		if !sliceJob.TimeRange.IsEmpty() {
			outputs[index], err = m.Run(ctx, sliceJob)
		}
		return err
	})
	return m.concatenateOutputs(ctx, outputs, err)
}
