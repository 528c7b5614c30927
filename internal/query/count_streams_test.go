package query_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"ringlog/internal/model"
	"ringlog/internal/query/wire"
)

const streamsPerPush = 500

// generateWidePush returns one entry for each of streamsPerPush new streams, at any time of one minute.
func generateWidePush(push int) (runs []model.Run) {
	random := rand.New(rand.NewPCG(1, uint64(push)))
	for range streamsPerPush {
		runs = append(runs, model.Run{
			Key: newKey("service_name", fmt.Sprint("service-", random.IntN(5)), "env", "prod", "cluster", fmt.Sprint(push%4),
				"node", fmt.Sprintf("%060d", random.IntN(400)), "pod", fmt.Sprintf("%060x", random.Uint64())),
			Entries: []model.Entry{{Timestamp: testStart + 1 + random.Int64N(60e9), Line: fmt.Appendf(nil, "%016x", random.Uint64())}},
		})
	}
	return runs
}

// storeOverlappingBacklog publishes a fifth of pushCount pushes, and flushes the others. One push in 50 is resent.
func (c *testCluster) storeOverlappingBacklog(pushCount int) {
	for push := range pushCount {
		partition := 0
		if push >= pushCount/5 {
			partition = push % partitionCount
		}
		c.pushRuns(partition, generateWidePush(push)...)
		if push%50 == 49 {
			c.pushRuns(partition, generateWidePush(push/8)...)
		}
		if push+1 == pushCount/5 {
			c.flushAll(burstOptions.BlockBytes)
			c.publishRun(0, runLayout{isChecked: true, withTimestamps: true, objectEntries: pushCount * streamsPerPush / 60, options: burstOptions})
		} else if push%100 == 99 {
			c.flushAll(170 * burstLineBytes)
		}
	}
}

func (c *testCluster) requireCountByCluster(pushCount int) wire.Statistics {
	request := newInstantRequest(`sum by (cluster) (count_over_time({env="prod"}[1m]))`)
	request.Steps.Start, request.Steps.End = testStart+60e9, testStart+60e9
	result := mustSucceed(c.queriers[0].Metrics.QueryMetric(c.t.Context(), request))
	if len(result.Series) != 4 {
		c.t.Fatalf("the result has %d series, expected 4", len(result.Series))
	}
	for _, series := range result.Series {
		if actual, expected := int(series.Points[0].Value), pushCount*streamsPerPush/4; actual != expected {
			c.t.Fatalf("counted %d entries of %v, expected %d", actual, series.Labels, expected)
		}
	}
	return result.Statistics
}

func TestCountOfABacklogDoesNotSendEachStreamKey(t *testing.T) {
	const pushCount, maxBytesPerEntry = 100, 30
	c := newTestCluster(t, 3)
	c.storeOverlappingBacklog(pushCount)
	c.queriers[0].Metrics.CellBytes = 4 << 20
	statistics := c.requireCountByCluster(pushCount)
	t.Logf("%+v", statistics)
	if actual := statistics.MessageBytes / (pushCount * streamsPerPush); actual > maxBytesPerEntry {
		t.Errorf("%d tasks sent %d bytes for each entry, expected at most %d", statistics.TaskCount, actual, maxBytesPerEntry)
	}
}

// BenchmarkCountOfTwoMillionStreams counts a backlog that overlaps the checked objects in time.
func BenchmarkCountOfTwoMillionStreams(b *testing.B) {
	const pushCount = 4000
	c := newBurstCluster(b, true)
	c.storeOverlappingBacklog(pushCount)
	for b.Loop() {
		statistics := c.requireCountByCluster(pushCount)
		b.ReportMetric(float64(statistics.TaskCount), "tasks/op")
		b.ReportMetric(float64(statistics.MessageBytes), "message-B/op")
	}
}
