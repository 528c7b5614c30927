package query_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/slowtest"
)

func TestCountOfResentPushesWithOneTimestampScansEachLineFewTimes(t *testing.T) {
	slowtest.SkipIfShort(t)
	const pushCount, linesPerPush, blockBytes, maxScansPerLine = 120, 100, 1 << 10, 150
	c := newTestCluster(t, 3, disableHedges)
	c.queriers[0].Metrics.CellBytes = 64 << 10
	sendPushes := func(partition int) {
		random := rand.New(rand.NewPCG(1, 2))
		for pushIndex := range pushCount {
			run, origin := model.Run{Key: newKey("app", "web")}, random.Uint64()
			// One push is too large for a shard.
			for position := range linesPerPush + 1000*max(1-pushIndex, 0) {
				run.Entries = append(run.Entries, model.Entry{
					Timestamp: testStart + 1, Arrival: int64(partition*pushCount + pushIndex), Origin: origin, Position: uint32(position),
					Line: fmt.Appendf(nil, "line %04d", position),
				})
			}
			c.pushRuns(partition, run)
		}
		c.flushPartition(partition, blockBytes)
	}
	const lineCount = pushCount*linesPerPush + 1000
	sendPushes(0)
	sendPushes(1)
	result := mustSucceed(c.queriers[0].Metrics.QueryMetric(t.Context(), newInstantRequest(`sum(count_over_time({app="web"}[1h]))`)))
	if actual := result.Series[0].Points[0].Value; actual != lineCount {
		t.Errorf("the count is %v, expected %d", actual, lineCount)
	}
	if actual := result.Statistics.ProcessedLines / lineCount; actual > maxScansPerLine {
		t.Errorf("the count scanned each line %d times, expected at most %d", actual, maxScansPerLine)
	}
	c.publishPartition(0)
	c.publishPartition(1)
	c.compactAll()
	sendPushes(2)
	c.checkInstantValue("resent after compaction", `sum(count_over_time({app="web"}[1h]))`, lineCount)
	c.checkInstantValue("resent after compaction", `last_over_time({app="web"} | regexp "(?P<number>[0-9]+)" | unwrap number [1h])`, linesPerPush-1)
}

func TestCountProbesManyBlocksWithLongKeys(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const dayCount = 300
	c := newSmallCluster(t)
	sendPush := func() {
		run := model.Run{Key: newKey("app", "web", "long", strings.Repeat("x", 48<<10))}
		for day := range int64(dayCount) {
			run.Entries = append(run.Entries, model.Entry{Timestamp: testStart - (dayCount-day)*int64(24*time.Hour), Line: []byte("line")})
		}
		c.pushRuns(0, run)
	}
	sendPush()
	c.flushAll(0)
	c.publishPartition(0)
	c.compactAll()
	sendPush()
	c.checkInstantValue("resent", `sum(count_over_time({app="web"}[301d]))`, dayCount)
}
