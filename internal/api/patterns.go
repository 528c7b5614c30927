package api

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"net/http"
	"slices"
	"time"

	"ringlog/internal/logql"
	"ringlog/internal/logql/patterns"
	"ringlog/internal/memory"
	"ringlog/internal/model"
	"ringlog/internal/query/logs"
	"ringlog/internal/query/metrics"
)

// The patterns of a range come from a sample of each of its slices. The exact count of each level in a step is divided among
// the patterns as the sample of that level and slice is.
const (
	patternSliceCount       = 10
	patternLinesPerSlice    = 500
	defaultPatternStepCount = 60
	maxPatternCount         = 300
	// patternSampleBytes is an element of Samples, with the spare capacity of its slice.
	patternSampleBytes = 32
)

type detectedPattern struct {
	Pattern string `json:"pattern"`
	Level   string `json:"level"`
	// Samples holds the start of a step in Unix seconds, and its number of lines.
	Samples [][2]int64 `json:"samples"`
	// lineCount is the sum of the samples, which is estimatedCount rounded.
	lineCount      int64
	estimatedCount float64
}

// patternSample holds the number of sampled lines by level and pattern.
type patternSample map[string]map[*patterns.Pattern]int

func (s *server) servePatterns(writer http.ResponseWriter, request *http.Request, tenantID string) error {
	parameters := s.parseParameters(writer, request)
	query := parameters.getQuery()
	start, end := parameters.getRange(defaultQueryRange)
	start = max(start, 0)
	step := max(parameters.getDuration("step", time.Duration(end-start)/defaultPatternStepCount).Truncate(time.Second), time.Second)
	if query != nil && query.Log == nil {
		parameters.fail("the parameter query must be a selector or a log query")
	}
	var countQuery *logql.Query
	parameters.runInSlot(func() (err error) {
		countQuery, err = logql.Parse(fmt.Sprintf("sum by (detected_level) (count_over_time(%s | drop __error__ [%ds]))", query, step/time.Second))
		return err
	})
	if parameters.err != nil {
		return parameters.err
	}
	// A window includes its end, and the last one ends with the range.
	stepCount := max((end-start-1)/int64(step)+1, 1)
	steps := logql.Steps{Start: end - 1 - (stepCount-1)*int64(step), End: end - 1, Step: int64(step)}
	sliceLength := ((stepCount-1)/patternSliceCount + 1) * int64(step)

	ctx := request.Context()
	sets := map[string]patterns.Set{}
	var samples []patternSample
	for sliceEnd := end; sliceEnd > start; sliceEnd -= sliceLength {
		timeRange := model.TimeRange{Min: max(sliceEnd-sliceLength, start), Max: sliceEnd - 1}
		sample, err := s.samplePatterns(ctx, logs.Request{Tenant: tenantID, Query: query, TimeRange: timeRange, Limit: patternLinesPerSlice}, sets)
		if err != nil {
			return err
		}
		samples = append(samples, sample)
	}
	counts, err := s.Querier.Metrics.QueryMetric(ctx, metrics.Request{Tenant: tenantID, Query: countQuery, Steps: steps})
	if err != nil {
		return err
	}
	getSampledCounts := func(series logql.Series, point logql.Point) map[*patterns.Pattern]int {
		if index := int((steps.End - point.Timestamp) / sliceLength); index < len(samples) {
			return samples[index][series.Labels.Get(model.DetectedLevelLabel)]
		}
		return nil
	}
	var sampleCount int64
	for _, series := range counts.Series {
		for _, point := range series.Points {
			sampleCount += min(int64(point.Value), int64(len(getSampledCounts(series, point))))
		}
	}
	if err := s.reserveResponseMemory(ctx, sampleCount*patternSampleBytes); err != nil {
		return err
	}
	detected := map[*patterns.Pattern]*detectedPattern{}
	if err := s.Scheduler.Run(ctx, getSlotRequest(ctx), func(checkpoint func() error) error {
		for _, series := range counts.Series {
			for _, point := range series.Points {
				stepStart := time.Unix(0, point.Timestamp+1).Add(-step)
				divideCount(detected, series.Labels.Get(model.DetectedLevelLabel), getSampledCounts(series, point), stepStart, point.Value)
				if err := checkpoint(); err != nil {
					return err
				}
			}
		}
		return nil
	}); err != nil {
		return err
	}
	listed := slices.AppendSeq([]*detectedPattern{}, maps.Values(detected))
	slices.SortFunc(listed, func(a, b *detectedPattern) int {
		return cmp.Or(cmp.Compare(b.lineCount, a.lineCount), cmp.Compare(a.Pattern, b.Pattern), cmp.Compare(a.Level, b.Level))
	})
	return s.writeChargedData(writer, request, listed[:min(len(listed), maxPatternCount)])
}

// samplePatterns adds the lines of logRequest to the set of their level. It holds no result memory afterwards.
func (s *server) samplePatterns(ctx context.Context, logRequest logs.Request, sets map[string]patterns.Set) (patternSample, error) {
	ctx, releaseMemory := memory.WithResponseScope(ctx)
	defer releaseMemory()
	result, err := s.Querier.Logs.QueryLogs(ctx, logRequest)
	if err != nil {
		return nil, err
	}
	sample := patternSample{}
	return sample, s.Scheduler.Run(ctx, getSlotRequest(ctx), func(checkpoint func() error) error {
		for _, entry := range result.Entries {
			level := cmp.Or(entry.Parsed.Get(model.DetectedLevelLabel), entry.Metadata.Get(model.DetectedLevelLabel), entry.Stream.Get(model.DetectedLevelLabel))
			if sets[level] == nil {
				sets[level] = patterns.Set{}
			}
			if sample[level] == nil {
				sample[level] = map[*patterns.Pattern]int{}
			}
			sample[level][sets[level].AddLine(entry.Line)]++
			if err := checkpoint(); err != nil {
				return err
			}
		}
		return nil
	})
}

// divideCount adds to each pattern of sampledCounts its share of the lineCount lines of one step. The rounding error
// carries over to the next step, so that shares below half a line add up.
func divideCount(detected map[*patterns.Pattern]*detectedPattern, level string, sampledCounts map[*patterns.Pattern]int, stepStart time.Time, lineCount float64) {
	sampleSize := 0
	for _, count := range sampledCounts {
		sampleSize += count
	}
	for pattern, count := range sampledCounts {
		if detected[pattern] == nil {
			detected[pattern] = &detectedPattern{Pattern: pattern.String(), Level: level}
		}
		item := detected[pattern]
		item.estimatedCount += lineCount * float64(count) / float64(sampleSize)
		if share := max(int64(math.Round(item.estimatedCount)), 1) - item.lineCount; share > 0 {
			item.Samples = append(item.Samples, [2]int64{stepStart.Unix(), share})
			item.lineCount += share
		}
	}
}
