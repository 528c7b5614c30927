package patterns

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sort"
	"strings"

	"ringlog/internal/logql"
	"ringlog/internal/model"
)

// These sizes include the spare capacity of slices and maps.
const pointBytes, wordBytes, overheadBytes = 32, 64, 256

// Estimator estimates the line counts of patterns without reading all lines.
//
// Counting lines by level is cheap, and finding their patterns is not. So a time range is divided into slices of whole steps,
// and each is sampled. A sampled line counts in its own step. The other lines of a level and step are divided among the patterns as
// the sampled lines of that level and slice are.
type Estimator struct {
	start, sliceLength int64
	setsByLevel        map[string]Set
	strata             map[stratumKey]*stratum
	memoryBytes        int64
}

type stratumKey struct {
	level      string
	sliceIndex int64
}

// stratum holds the lines of one level in one slice.
type stratum struct {
	// points holds the number of lines of each step that are not sampled, and unsampledCount their sum.
	points         []logql.Point
	unsampledCount float64
	// sampledSteps holds the index in points of each sampled line. There are sampleSize of them.
	sampledSteps map[*Pattern][]int
	sampleSize   float64
}

// NewEstimator returns an estimator for a range that begins at start. Both parameters are in nanoseconds.
func NewEstimator(start, sliceLength int64) *Estimator {
	return &Estimator{start: start, sliceLength: sliceLength, setsByLevel: map[string]Set{}, strata: map[stratumKey]*stratum{}}
}

// AddCount records the lines of the step that begins at stepStart. The steps of a level must be added in order.
func (e *Estimator) AddCount(level string, stepStart int64, lineCount float64) {
	key := stratumKey{level, (stepStart - e.start) / e.sliceLength}
	current := e.strata[key]
	if current == nil {
		key.level, current = strings.Clone(level), &stratum{sampledSteps: map[*Pattern][]int{}}
		e.strata[key], e.setsByLevel[key.level] = current, Set{}
		e.memoryBytes += int64(overheadBytes + len(level))
	}
	current.points = append(current.points, logql.Point{Timestamp: stepStart, Value: lineCount})
	current.unsampledCount += lineCount
	e.memoryBytes += pointBytes
}

// ListSlices returns the slices that have lines, in order.
func (e *Estimator) ListSlices() []model.TimeRange {
	var timeRanges []model.TimeRange
	for key := range e.strata {
		start := e.start + key.sliceIndex*e.sliceLength
		timeRanges = append(timeRanges, model.TimeRange{Min: start, Max: start + e.sliceLength - 1})
	}
	slices.SortFunc(timeRanges, func(a, b model.TimeRange) int { return cmp.Compare(a.Min, b.Min) })
	return slices.Compact(timeRanges)
}

// AddLine adds a sampled line. It must follow all calls of AddCount.
func (e *Estimator) AddLine(level string, timestamp int64, line string) {
	current := e.strata[stratumKey{level, (timestamp - e.start) / e.sliceLength}]
	if current == nil {
		return // The line arrived after the count.
	}
	index := sort.Search(len(current.points), func(index int) bool { return current.points[index].Timestamp > timestamp }) - 1
	if index < 0 || current.points[index].Value == 0 {
		return // The same, in a stratum that has other lines.
	}
	current.points[index].Value--
	current.unsampledCount--
	pattern := e.setsByLevel[level].AddLine(line)
	if current.sampledSteps[pattern] == nil {
		e.memoryBytes += int64(overheadBytes + 2*len(pattern.String()) + wordBytes*len(pattern.words))
	}
	current.sampledSteps[pattern] = append(current.sampledSteps[pattern], index)
	current.sampleSize++
}

// GetMemoryBytes returns the approximate size of e.
func (e *Estimator) GetMemoryBytes() int64 { return e.memoryBytes }

// Estimate is one pattern of one level.
type Estimate struct {
	Text, Level string
	pattern     *Pattern
	lineCount   float64
	// strata holds those whose sample has the pattern, in order of time.
	strata []*stratum
}

// FormatRegexp returns the regular expression of the pattern.
func (e Estimate) FormatRegexp() string { return e.pattern.FormatRegexp() }

// ListEstimates returns up to limit patterns, by descending line count.
func (e *Estimator) ListEstimates(limit int) []Estimate {
	estimates := map[*Pattern]Estimate{}
	for _, key := range slices.SortedFunc(maps.Keys(e.strata), func(a, b stratumKey) int { return cmp.Compare(a.sliceIndex, b.sliceIndex) }) {
		current := e.strata[key]
		for pattern, steps := range current.sampledSteps {
			estimate, exists := estimates[pattern]
			if !exists {
				estimate = Estimate{Text: pattern.String(), Level: key.level, pattern: pattern}
			}
			estimate.lineCount += (current.unsampledCount + current.sampleSize) * float64(len(steps)) / current.sampleSize
			estimate.strata = append(estimate.strata, current)
			estimates[pattern] = estimate
		}
	}
	sorted := slices.SortedFunc(maps.Values(estimates), func(a, b Estimate) int {
		return cmp.Or(cmp.Compare(b.lineCount, a.lineCount), cmp.Compare(a.Text, b.Text), cmp.Compare(a.Level, b.Level))
	})
	return sorted[:min(len(sorted), limit)]
}

// ListPoints returns the start and the whole number of lines of each step that has any. The rounding error carries over to the
// next step, so that shares below half a line add up.
func (e Estimate) ListPoints() (points []logql.Point) {
	var estimatedCount, reportedCount float64
	for _, current := range e.strata {
		steps := slices.Sorted(slices.Values(current.sampledSteps[e.pattern]))
		share := float64(len(steps)) / current.sampleSize
		for index, point := range current.points {
			estimatedCount += point.Value * share
			for ; len(steps) > 0 && steps[0] == index; steps = steps[1:] {
				estimatedCount++
			}
			if count := math.Round(estimatedCount) - reportedCount; count > 0 {
				points = append(points, logql.Point{Timestamp: point.Timestamp, Value: count})
				reportedCount += count
			}
		}
	}
	return points
}
