package patterns

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"
	"time"

	"ringlog/internal/require"
)

type sampleLine struct {
	timestamp   int64
	level, text string
}

// estimateCounts returns the estimated number of lines of each pattern, as the API computes it. lines is in order.
func estimateCounts(t *testing.T, lines []sampleLine, end int64) map[string]float64 {
	findLine := func(timestamp int64) int {
		return sort.Search(len(lines), func(index int) bool { return lines[index].timestamp >= timestamp })
	}
	histogram, err := CountLines(0, end, end/60, func(start, end, step int64, addCount AddCountFunc) error {
		for _, line := range lines[findLine(start):findLine(end)] {
			binStart := line.timestamp - (line.timestamp-start)%step
			addCount(line.level, binStart, min(binStart+step, end), 1)
		}
		return nil
	})
	require.NoError(t, err)
	planned := histogram.PlanSlices()
	estimator, readCount := NewEstimator(planned), 0
	for _, slice := range planned {
		var run []sampleLine
		for _, timeRange := range slice.TimeRanges {
			run = append(run, lines[findLine(timeRange.Min):findLine(timeRange.Max+1)]...)
		}
		for _, line := range run[:slice.LineLimit] {
			estimator.AddLine(line.level, line.timestamp, line.text)
		}
		readCount += slice.LineLimit
	}
	if len(planned) > 2*sliceCount || readCount > 2*sampleLineCount {
		t.Errorf("the sample has %d slices and %d lines", len(planned), readCount)
	}
	counts := map[string]float64{}
	for _, estimate := range estimator.ListEstimates(100) {
		for _, point := range estimate.ListPoints(0, end/60) {
			counts[estimate.Text] += point.Value
		}
	}
	return counts
}

func TestBurstGetsItsShareWhateverItsTimeAndDuration(t *testing.T) {
	const steadyCount, burstCount, errorCount = 16_800, 5400, 100
	const seedCount = 36
	var meanRatio float64
	for seed := range uint64(seedCount) {
		random := rand.New(rand.NewPCG(seed, 0))
		end := int64([]time.Duration{15 * time.Minute, 24 * time.Hour, 30 * 24 * time.Hour}[seed%3])
		burstDuration := int64([]time.Duration{30 * time.Second, time.Second}[seed%2])
		var lines []sampleLine
		addLines := func(count int, start, duration int64, level, text string) {
			for range count {
				lines = append(lines, sampleLine{start + random.Int64N(duration), level, text})
			}
		}
		addLines(steadyCount, 0, end, "info", "request served")
		addLines(burstCount, random.Int64N(end-burstDuration), burstDuration, "info", "cache miss for key")
		// Many slices have no error in their sample.
		addLines(errorCount, 0, end, "error", "failed")
		slices.SortFunc(lines, func(a, b sampleLine) int { return cmp.Compare(a.timestamp, b.timestamp) })
		counts := estimateCounts(t, lines, end)
		// The run of the slice at each edge of the burst is inside or outside of it.
		maxError := 2 * float64(len(lines)) / sliceCount
		if math.Abs(counts["cache miss for key"]-burstCount) > maxError || counts["failed"] != errorCount {
			t.Errorf("seed %d: expected about %d lines of the burst and %d errors, actual %v",
				seed, burstCount, errorCount, counts)
		}
		meanRatio += counts["cache miss for key"] / burstCount / seedCount
	}
	if math.Abs(meanRatio-1) > 0.02 {
		t.Errorf("the mean estimate is %.3f of the burst, expected 0.98 to 1.02", meanRatio)
	}
}

func TestPeriodicMessageIsNotOverrepresented(t *testing.T) {
	// The first tenth of each second has its own message.
	var lines []sampleLine
	for index := range int64(120_000) {
		text := map[bool]string{true: "tick", false: "request served"}[index%2000 < 200]
		lines = append(lines, sampleLine{index * int64(time.Second) / 2000, "info", text})
	}
	if count := estimateCounts(t, lines, int64(time.Minute))["tick"]; count < 3000 || count > 24_000 {
		t.Errorf("expected about 12000 lines of the periodic message, actual %v", count)
	}
}

func TestCountsOfASmallRangeAreExact(t *testing.T) {
	var lines []sampleLine
	for index := range int64(sampleLineCount) {
		text := map[bool]string{true: "rare", false: "request served"}[index%1000 == 7]
		lines = append(lines, sampleLine{index * index * 2000, "info", text})
	}
	expected := map[string]float64{"rare": 5, "request served": sampleLineCount - 5}
	require.Equal(t, expected, estimateCounts(t, lines, int64(time.Minute)))
}
