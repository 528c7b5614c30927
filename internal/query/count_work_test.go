package query_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"ringlog/internal/knownbug"
	"ringlog/internal/model"
	"ringlog/internal/slowtest"
)

const smallTieCount, largeTieCount = 2000, 8000

// measureScansPerLine stores lineCount lines with one timestamp twice, and returns how often their count scans each line.
func measureScansPerLine(t *testing.T, lineCount, linesPerOrigin, blockBytes int, cellBytes int64) float64 {
	c := newTestCluster(t, 3, disableHedges)
	c.queriers[0].Metrics.CellBytes = cellBytes
	for partition := range 2 {
		random := rand.New(rand.NewPCG(1, 2))
		for pushIndex := range lineCount / linesPerOrigin {
			run, origin := model.Run{Key: newKey("app", "web")}, random.Uint64()
			for position := range linesPerOrigin {
				run.Entries = append(run.Entries, model.Entry{
					Timestamp: testStart + 1, Arrival: int64(partition*lineCount + pushIndex), Origin: origin, Position: uint32(position),
					Line: fmt.Appendf(nil, "line %05d", position),
				})
			}
			c.pushRuns(partition, run)
		}
		c.flushPartition(partition, blockBytes)
	}
	result := mustSucceed(c.queriers[0].Metrics.QueryMetric(t.Context(), newInstantRequest(`sum(count_over_time({app="web"}[1h]))`)))
	if actual := result.Series[0].Points[0].Value; actual != float64(lineCount) {
		t.Errorf("the count is %v, expected %d", actual, lineCount)
	}
	return float64(result.Statistics.ProcessedLines) / float64(lineCount)
}

// checkLinearWork returns an error if four times the lines double the scans of each line, which they do only if the work grows
// faster than n log n.
func checkLinearWork(t *testing.T, linesPerOrigin, blockBytes int, cellBytes int64) error {
	smallScans := measureScansPerLine(t, smallTieCount, min(linesPerOrigin, smallTieCount), blockBytes, cellBytes)
	largeScans := measureScansPerLine(t, largeTieCount, linesPerOrigin, blockBytes, cellBytes)
	if largeScans > 2*smallScans {
		return fmt.Errorf("each of %d lines is scanned %.0f times, and each of %d lines %.0f times", smallTieCount, smallScans, largeTieCount, largeScans)
	}
	return nil
}

func TestWorkOfACountIsLinearInResentTies(t *testing.T) {
	for name, test := range map[string]struct{ linesPerOrigin, blockBytes int }{
		"small pushes": {10, 32 << 10},
		"one origin":   {largeTieCount, 4 << 10},
	} {
		t.Run(name, func(t *testing.T) {
			if err := checkLinearWork(t, test.linesPerOrigin, test.blockBytes, 256<<10); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestWorkOfACountIsLinearInResentPushesOfOneLine(t *testing.T) {
	slowtest.SkipIfShort(t)
	knownbug.Expect(t, "A count of very many resent pushes on one timestamp can time out", "lines is scanned",
		func() error { return checkLinearWork(t, 1, 32<<10, 64<<10) })
}

func TestCountComparesAPushWholeIfItsRecordsAlternateBetweenPartitions(t *testing.T) {
	// An origin up to model.LevelCount is a level, which different pushes share.
	const lineCount, recordLength, contentHash = 8000, 2000, 1 << 40
	c := newTestCluster(t, 3, disableHedges)
	c.queriers[0].Metrics.CellBytes = 256 << 10
	for arrival := range int64(2) {
		for index := range lineCount / recordLength {
			run := model.Run{Key: newKey("app", "web")}
			for position := index * recordLength; position < (index+1)*recordLength; position++ {
				run.Entries = append(run.Entries, model.Entry{
					Timestamp: testStart + 1, Arrival: arrival, Origin: contentHash, Position: uint32(position), Line: fmt.Appendf(nil, "line %05d", position),
				})
			}
			c.pushRuns(index%2, run)
		}
		c.flushAll(4 << 10)
	}
	result := mustSucceed(c.queriers[0].Metrics.QueryMetric(t.Context(), newInstantRequest(`sum(count_over_time({app="web"}[1h]))`)))
	if actual := result.Series[0].Points[0].Value; actual != lineCount {
		t.Errorf("the count is %v, expected %d", actual, lineCount)
	}
	if actual, limit := result.Statistics.ProcessedLines/lineCount, int64(20); actual > limit {
		t.Errorf("the count scanned each line %d times, expected at most %d", actual, limit)
	}
}

func TestGroupedCountOfResentTiesComparesPushesWhole(t *testing.T) {
	const pushCount, groupCount = 8, 1000
	c := newTestCluster(t, 3, disableHedges)
	// The partial aggregate of one task exceeds this limit.
	c.queriers[0].Metrics.CellBytes = 8 << 10
	for arrival := range int64(2 * pushCount) {
		run := model.Run{Key: newKey("app", "web")}
		for position := range groupCount {
			run.Entries = append(run.Entries, model.Entry{
				Timestamp: testStart + 1, Arrival: arrival, Origin: uint64(1 + arrival%pushCount), Position: uint32(position),
				Line: fmt.Appendf(nil, "group=%d", position),
			})
		}
		c.pushRuns(int(arrival)%partitionCount, run)
		if arrival%3 != 0 {
			c.flushPartition(int(arrival)%partitionCount, 0)
		}
	}
	result := mustSucceed(c.queriers[0].Metrics.QueryMetric(t.Context(), newInstantRequest(`sum by (group) (count_over_time({app="web"} | logfmt [1h]))`)))
	if len(result.Series) != groupCount {
		t.Errorf("the result has %d series, expected %d", len(result.Series), groupCount)
	}
	for _, series := range result.Series {
		if actual := series.Points[0].Value; actual != pushCount {
			t.Fatalf("a group has the count %v, expected %d", actual, pushCount)
		}
	}
	if actual, limit := result.Statistics.ProcessedLines/(pushCount*groupCount), int64(20); actual > limit {
		t.Errorf("the count scanned each line %d times, expected at most %d", actual, limit)
	}
}
