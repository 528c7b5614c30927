package query_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"ringlog/internal/knownbug"
	"ringlog/internal/model"
)

// measureScansPerLine stores lineCount lines with one timestamp twice, and returns how often their count scans each line.
func measureScansPerLine(t *testing.T, lineCount, linesPerOrigin, blockBytes int) float64 {
	c := newTestCluster(t, 3, disableHedges)
	c.queriers[0].Metrics.CellBytes = 256 << 10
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

func TestWorkOfACountIsLinearInResentTies(t *testing.T) {
	const smallCount, largeCount = 2000, 8000
	for name, test := range map[string]struct{ linesPerOrigin, blockBytes int }{
		"small pushes": {10, 32 << 10},
		"one origin":   {largeCount, 4 << 10},
	} {
		t.Run(name, func(t *testing.T) {
			knownbug.Expect(t, "A count of millions of resent ties times out", func() error {
				smallScans := measureScansPerLine(t, smallCount, min(test.linesPerOrigin, smallCount), test.blockBytes)
				largeScans := measureScansPerLine(t, largeCount, test.linesPerOrigin, test.blockBytes)
				// Four times the lines double the scans of each line only if the work grows faster than n log n.
				if largeScans > 2*smallScans {
					return fmt.Errorf("each of %d lines is scanned %.0f times, and each of %d lines %.0f times", smallCount, smallScans, largeCount, largeScans)
				}
				return nil
			})
		})
	}
}
