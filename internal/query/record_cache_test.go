package query_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/query/logs"
)

func TestSearchesShareRecentRecords(t *testing.T) {
	const recordCount, recordLines = 4, 160
	w := newMetricWorld(t, 1, nil)
	start := time.Now().Add(-time.Second).UnixNano()
	getLine := func(number int) string { return strings.Repeat(fmt.Sprintf("line %04d;", number), 400) }
	for record := range recordCount {
		run := model.Run{Key: newKey("app", "web")}
		for number := record * recordLines; number < (record+1)*recordLines; number++ {
			run.Entries = append(run.Entries, model.Entry{Timestamp: start + int64(number), Line: []byte(getLine(number))})
		}
		w.pushRuns(0, run)
	}
	checkSearch := func(number, expectedCount int) {
		request := newLogRequest(fmt.Sprintf(`{app="web"} |= "line %04d"`, number), logs.Backward, 1000)
		request.TimeRange = model.TimeRange{Min: start, Max: start + 1e6}
		result, err := w.queriers[0].Logs.QueryLogs(t.Context(), request)
		if err != nil || len(result.Entries) != expectedCount || expectedCount > 0 && result.Entries[0].Line != getLine(number) {
			t.Errorf("line %d: error %v and %d entries, expected %d with its text", number, err, len(result.Entries), expectedCount)
		}
	}
	checkSearch(0, 1)
	hasRead := false
	w.runBeforeRead(0, func() { hasRead = true })
	var searches sync.WaitGroup
	for number := 1; number < recordCount*recordLines; number += 71 {
		searches.Go(func() { checkSearch(number, 1) })
	}
	searches.Wait()
	w.deletions.Store(&model.Deletions{{Query: `{app="web"} |= "line 0007"`, TimeRange: model.AllTime}})
	checkSearch(7, 0)
	// The cache keeps a record for 15 s.
	if hasRead && time.Since(time.Unix(0, start)) < 15*time.Second {
		t.Error("a repeated search read a record")
	}
}
