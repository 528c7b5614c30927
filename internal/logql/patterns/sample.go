package patterns

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"ringlog/internal/model"
)

// Counting lines is cheap, and so is reading a few consecutive ones. Reading every thousandth line costs as much as
// reading all. A sample therefore consists of runs of consecutive lines: one from each of about sliceCount slices
// with equal numbers of lines, so that a burst gets its share of the runs however short it is. A run starts at a random
// line of its slice and wraps around, which gives each line of the slice the same probability.
const (
	sampleLineCount = 5000
	sliceCount      = 32
	// maxRunLineCount bounds the memory of one read.
	maxRunLineCount = 500
	// The start of a run assumes that the lines of a bin are evenly spaced. Up to maxSplitCount bins for which that is
	// least plausible are therefore counted again in splitBinCount parts.
	splitBinCount = 50
	maxSplitCount = 8
)

// bin counts the lines from start to before end, in Unix nanoseconds.
type bin struct {
	start, end  int64
	levelCounts map[string]float64
	lineCount   float64
}

// AddCountFunc records the lines of a level from start to before end.
type AddCountFunc func(level string, start, end int64, lineCount float64)

// CountFunc calls addCount for each level in each step from start to before end. The last step may be shorter.
type CountFunc func(start, end, step int64, addCount AddCountFunc) error

// Histogram holds the bins that have lines, in order of time.
type Histogram []*bin

// CountLines returns the histogram from start to before end. Each of its bins is within one step.
func CountLines(start, end, step int64, count CountFunc) (Histogram, error) {
	histogram, err := countBins(start, end, step, count)
	for splitCount := 0; splitCount < maxSplitCount && err == nil; splitCount++ {
		index := histogram.findUnevenBin()
		if index < 0 {
			break
		}
		var parts Histogram
		uneven := histogram[index]
		parts, err = countBins(uneven.start, uneven.end, (uneven.end-uneven.start)/splitBinCount, count)
		histogram = slices.Replace(histogram, index, index+1, parts...)
	}
	return histogram, err
}

// findUnevenBin returns the index of the bin with the most lines beyond the rate of a neighbor, as at the edge of a
// burst, or beyond two slices. It returns -1 if that is under half a slice, or if all lines will be read.
func (h Histogram) findUnevenBin() int {
	totalCount := h.sumLines()
	sliceLineCount := max(totalCount, sampleLineCount) / sliceCount
	found, largestExcess := -1, sliceLineCount/2
	for index, current := range h {
		evenCount, duration := 2*sliceLineCount, current.end-current.start
		for _, neighbor := range h[max(index-1, 0):min(index+2, len(h))] {
			evenCount = min(evenCount, neighbor.lineCount*float64(duration)/float64(neighbor.end-neighbor.start))
		}
		isSampled := totalCount > sampleLineCount || current.lineCount > maxRunLineCount
		excess := current.lineCount - evenCount
		if excess > largestExcess && isSampled && duration > int64(time.Millisecond) {
			found, largestExcess = index, excess
		}
	}
	return found
}

func countBins(start, end, step int64, count CountFunc) (Histogram, error) {
	bins := map[int64]*bin{}
	err := count(start, end, step, func(level string, binStart, binEnd int64, lineCount float64) {
		if bins[binStart] == nil {
			bins[binStart] = &bin{start: binStart, end: binEnd, levelCounts: map[string]float64{}}
		}
		bins[binStart].levelCounts[strings.Clone(level)] += lineCount
		bins[binStart].lineCount += lineCount
	})
	return slices.SortedFunc(maps.Values(bins), func(a, b *bin) int { return cmp.Compare(a.start, b.start) }), err
}

func (h Histogram) sumLines() (lineCount float64) {
	for _, current := range h {
		lineCount += current.lineCount
	}
	return lineCount
}

// Slice is a part of a histogram. Its sample is the oldest LineLimit lines of the first of TimeRanges, completed by the
// oldest ones of the second.
type Slice struct {
	TimeRanges []model.TimeRange
	LineLimit  int
	bins       Histogram
}

// PlanSlices divides h. The positions of the runs are hashes of h, so a repeated request has the same answer.
func (h Histogram) PlanSlices() (planned []Slice) {
	totalCount, seed := h.sumLines(), uint64(0)
	for _, current := range h {
		seed = 31*seed + uint64(current.start) + uint64(current.lineCount)
	}
	targetCount := max(totalCount, sampleLineCount) / sliceCount
	for len(h) > 0 {
		// A bin joins the slice if that brings the slice closer to targetCount.
		binCount, lineCount := 1, h[0].lineCount
		for ; binCount < len(h) && lineCount+h[binCount].lineCount/2 < targetCount; binCount++ {
			lineCount += h[binCount].lineCount
		}
		// A slice of few lines can have a long duration, so its sample is not below the mean.
		limit := min(math.Ceil(sampleLineCount*max(lineCount, targetCount)/totalCount), lineCount, maxRunLineCount)
		slice := Slice{LineLimit: int(limit), bins: h[:binCount]}
		start, end := h[0].start, h[binCount-1].end
		slice.TimeRanges = []model.TimeRange{{Min: start, Max: end - 1}}
		fraction := float64(xxh3.HashSeed(nil, seed+uint64(len(planned)))>>11) / (1 << 53)
		if runStart := slice.bins.findTime(fraction * lineCount); limit < lineCount && runStart > start {
			slice.TimeRanges = []model.TimeRange{{Min: runStart, Max: end - 1}, {Min: start, Max: runStart - 1}}
		}
		planned, h = append(planned, slice), h[binCount:]
	}
	return planned
}

// findTime returns the timestamp of the line with rank, if the lines of each bin are evenly spaced.
func (h Histogram) findTime(rank float64) int64 {
	for ; len(h) > 1 && rank >= h[0].lineCount; h = h[1:] {
		rank -= h[0].lineCount
	}
	return min(h[0].start+int64(float64(h[0].end-h[0].start)*rank/h[0].lineCount), h[0].end-1)
}
