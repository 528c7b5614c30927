package patterns

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sort"

	"ringlog/internal/logql"
)

// These sizes include the spare capacity of slices and maps.
const pointBytes, wordBytes, overheadBytes = 32, 64, 256

// Estimator estimates the line counts of patterns from exact counts by level, and from a sample of each Slice.
//
// A sampled line counts in its own bin. The other lines of a level and slice are divided among the patterns in the
// proportions of that level's sample in the slice, or in the nearest slice that has one.
type Estimator struct {
	levels      map[string]*levelEstimator
	memoryBytes int64
}

type levelEstimator struct {
	patterns Set
	// strata is in order of time.
	strata []*stratum
}

// stratum holds the lines of one level in one slice.
type stratum struct {
	// points holds the start of each bin, and its number of lines that are not sampled.
	points []logql.Point
	// sampledBins holds the index in points of each sampled line. There are sampleSize of them.
	sampledBins map[*Pattern][]int
	sampleSize  float64
}

// NewEstimator returns an estimator for the result of Histogram.PlanSlices.
func NewEstimator(planned []Slice) *Estimator {
	e := &Estimator{levels: map[string]*levelEstimator{}}
	for _, slice := range planned {
		strata := map[string]*stratum{}
		for _, bin := range slice.bins {
			for name, lineCount := range bin.levelCounts {
				if e.levels[name] == nil {
					e.levels[name] = &levelEstimator{patterns: Set{}}
				}
				if strata[name] == nil {
					strata[name] = &stratum{sampledBins: map[*Pattern][]int{}}
					e.levels[name].strata = append(e.levels[name].strata, strata[name])
					e.memoryBytes += int64(overheadBytes + len(name))
				}
				strata[name].points = append(strata[name].points, logql.Point{Timestamp: bin.start, Value: lineCount})
				e.memoryBytes += pointBytes
			}
		}
	}
	return e
}

// AddLine adds a sampled line. It ignores a line that has arrived after the count of its bin.
func (e *Estimator) AddLine(levelName string, timestamp int64, line string) {
	level := e.levels[levelName]
	if level == nil || timestamp < level.strata[0].points[0].Timestamp {
		return
	}
	startsLater := func(index int) bool { return level.strata[index].points[0].Timestamp > timestamp }
	current := level.strata[sort.Search(len(level.strata), startsLater)-1]
	index := sort.Search(len(current.points), func(at int) bool { return current.points[at].Timestamp > timestamp }) - 1
	if current.points[index].Value == 0 {
		return
	}
	current.points[index].Value--
	pattern := level.patterns.AddLine(line)
	if current.sampledBins[pattern] == nil {
		e.memoryBytes += int64(overheadBytes + 2*len(pattern.String()) + wordBytes*len(pattern.words))
	}
	current.sampledBins[pattern] = append(current.sampledBins[pattern], index)
	current.sampleSize++
}

// GetMemoryBytes returns the approximate size of e.
func (e *Estimator) GetMemoryBytes() int64 { return e.memoryBytes }

// findSample returns the stratum nearest to index that has sampled lines, or nil.
func (l *levelEstimator) findSample(index int) *stratum {
	for distance := range len(l.strata) {
		for _, other := range []int{index - distance, index + distance} {
			if other >= 0 && other < len(l.strata) && l.strata[other].sampleSize > 0 {
				return l.strata[other]
			}
		}
	}
	return nil
}

// Estimate is one pattern of one level.
type Estimate struct {
	Text, Level string
	pattern     *Pattern
	lineCount   float64
	// shares is in order of time.
	shares []share
}

// share is the fraction of the unsampled lines of a stratum that have a pattern.
type share struct {
	*stratum
	fraction float64
}

// FormatRegexp returns the regular expression of the pattern.
func (e Estimate) FormatRegexp() string { return e.pattern.FormatRegexp() }

// ListEstimates returns up to limit patterns, by descending line count.
func (e *Estimator) ListEstimates(limit int) []Estimate {
	estimates := map[*Pattern]Estimate{}
	for name, level := range e.levels {
		for index, current := range level.strata {
			sample, unsampledCount := level.findSample(index), 0.0
			if sample == nil {
				break
			}
			for _, point := range current.points {
				unsampledCount += point.Value
			}
			for pattern, bins := range sample.sampledBins {
				estimate, exists := estimates[pattern]
				if !exists {
					estimate = Estimate{Text: pattern.String(), Level: name, pattern: pattern}
				}
				fraction := float64(len(bins)) / sample.sampleSize
				estimate.lineCount += unsampledCount*fraction + float64(len(current.sampledBins[pattern]))
				estimate.shares = append(estimate.shares, share{current, fraction})
				estimates[pattern] = estimate
			}
		}
	}
	sorted := slices.SortedFunc(maps.Values(estimates), func(a, b Estimate) int {
		return cmp.Or(cmp.Compare(b.lineCount, a.lineCount), cmp.Compare(a.Text, b.Text), cmp.Compare(a.Level, b.Level))
	})
	return sorted[:min(len(sorted), limit)]
}

// ListPoints returns the start and the whole number of lines of each step that has any. The first step begins at start.
// The rounding error carries over to the next step, so that shares below half a line add up.
func (e Estimate) ListPoints(start, step int64) (points []logql.Point) {
	var estimatedCount, reportedCount float64
	for _, current := range e.shares {
		bins := slices.Sorted(slices.Values(current.sampledBins[e.pattern]))
		for index, point := range current.points {
			estimatedCount += point.Value * current.fraction
			for ; len(bins) > 0 && bins[0] == index; bins = bins[1:] {
				estimatedCount++
			}
			count, stepStart := math.Round(estimatedCount)-reportedCount, point.Timestamp-(point.Timestamp-start)%step
			if count <= 0 {
				continue
			}
			if len(points) == 0 || points[len(points)-1].Timestamp != stepStart {
				points = append(points, logql.Point{Timestamp: stepStart})
			}
			points[len(points)-1].Value += count
			reportedCount += count
		}
	}
	return points
}
