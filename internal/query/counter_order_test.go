package query_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	"ringlog/internal/knownbug"
	"ringlog/internal/memory/memorytest"
	"ringlog/internal/model"
	"ringlog/internal/query"
	"ringlog/internal/slowtest"
	"ringlog/internal/status"
)

// newResetCounterCluster stores the samples 99 | 100, 0 | 1, of which the second and the third have one timestamp.
func newResetCounterCluster(t *testing.T) *testCluster {
	c := newTestCluster(t, 3)
	for index, value := range []int{99, 100, 0, 1} {
		c.pushCounterSample(index%partitionCount, (index+1)/2, value, int64(1+index))
	}
	return c
}

func (c *testCluster) pushCounterSample(partition, second, value int, arrival int64) {
	entry := model.Entry{Timestamp: testRange.Max - int64(2-second)*int64(time.Second), Line: fmt.Appendf(nil, "n=%d", value), Arrival: arrival}
	c.pushRuns(partition, model.Run{Key: newKey("app", "web"), Entries: []model.Entry{entry}})
}

func (c *testCluster) requireCounterRate(state string, expected float64) {
	c.t.Helper()
	request := newInstantRequest(`rate_counter({app="web"} | logfmt | unwrap n [3s])`)
	series := mustSucceed(c.queriers[0].Metrics.QueryMetric(c.t.Context(), request)).Series
	if len(series) != 1 || math.Abs(series[0].Points[0].Value-expected) > 1e-9 {
		c.t.Errorf("%s: expected the rate %v, actual %v", state, expected, series)
	}
}

func TestCounterRateOrdersEqualTimestampsByFirstArrival(t *testing.T) {
	c := newResetCounterCluster(t)
	// The increase is 2 in 2 s. The gap of 1 s before the first sample adds half of the average interval.
	const expected = 2 * (2 + 1.0/3) / 2 / 3
	c.requireCounterRate("unflushed", expected)
	c.pushCounterSample(0, 1, 100, 9)
	c.requireCounterRate("resent", expected)
	c.flushAll(0)
	c.requireCounterRate("flushed", expected)
	for partition := range partitionCount {
		c.publishPartition(partition)
	}
	c.compactAll()
	c.pushCounterSample(2, 1, 100, 10)
	c.requireCounterRate("compacted and resent", expected)
}

// The samples and the memory are an eighth of 800,000 and of 256 MiB.
func TestCounterRateTakesManySamples(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const sampleCount, samplesPerPush = 100_000, 10_000
	knownbug.Expect(t, "A counter rate over many samples gets 400", "bytes of memory", func() error {
		c := newTestCluster(t, 3, disableHedges, func(config *query.Config) {
			config.Memory, config.Timeout = memorytest.NewManager(t, smallLimitBytes), 10*time.Minute
		})
		for first := 0; first < sampleCount; first += samplesPerPush {
			run := model.Run{Key: newKey("app", "web")}
			for value := first; value < first+samplesPerPush; value++ {
				run.Entries = append(run.Entries, model.Entry{Timestamp: testStart + 1 + int64(value), Line: fmt.Appendf(nil, "n=%d", value)})
			}
			c.pushRuns(0, run)
		}
		c.flushAll(0)
		_, err := c.queriers[0].Metrics.QueryMetric(t.Context(), newInstantRequest(`rate_counter({app="web"} | logfmt | unwrap n [1h])`))
		if err != nil && status.GetCode(err) != status.InvalidArgument {
			t.Fatalf("the query returned %v, expected a result or status 400", err)
		}
		return err
	})
}
