package summary

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"

	"ringlog/internal/block"
	"ringlog/internal/model"
)

// newServiceRuns returns one entry for each of count services, whose keys have about 20 KB.
func newServiceRuns(count int) (runs []model.Run) {
	for index := range count {
		labels := model.Labels{{Name: "annotation", Value: strings.Repeat("v", 20_000)}, {Name: model.ServiceNameLabel, Value: fmt.Sprintf("%05d", index)}}
		runs = append(runs, model.Run{Key: model.AppendStreamKey(nil, labels), Entries: []model.Entry{{Timestamp: testStart}}})
	}
	return runs
}

func TestSectionWithALargeDirectoryGetsNoSummary(t *testing.T) {
	if _, data := buildSummaryWithin(t, newServiceRuns(100), false, 1<<20); len(data) > 0 {
		t.Errorf("the summary has %d bytes, expected none", len(data))
	}
}

func TestDirectoryAboveTheLimitOfItsReaderAnswersNothing(t *testing.T) {
	const maxBytes = 1 << 20
	section, data := buildSummary(t, newServiceRuns(100), false)
	parsed, err := Parse(section, data, maxBytes)
	if err != nil {
		t.Fatal(err)
	}
	if _, canAnswer := (&Counter{Query: Query{TimeRange: model.AllTime}}).ListPages(parsed); canAnswer || parsed.GetMemoryBytes() > maxBytes {
		t.Errorf("canAnswer is %t with %d bytes, expected false with at most %d", canAnswer, parsed.GetMemoryBytes(), maxBytes)
	}
}

func TestServiceWithManyStreamsIsSummarizedInParts(t *testing.T) {
	runs := generateRuns(rand.New(rand.NewPCG(1, 0)), 3000, 1)
	var counts [2]map[string]int64
	var partCounts [2]int
	for index, maxBytes := range []int64{block.DefaultIndexBytes, 256 << 10} {
		section, data := buildSummaryWithin(t, runs, true, maxBytes)
		counts[index] = map[string]int64{}
		sink := &histogram{offset: 5e8, step: 1e10, label: model.ServiceNameLabel, counts: counts[index]}
		if pageCount, err := runQuery(section, data, Query{TimeRange: model.AllTime, Sink: sink}); err != nil || pageCount < 0 {
			t.Fatalf("the query read %d pages, with the error %v", pageCount, err)
		}
		parsed, _ := Parse(section, data, maxBytes)
		partCounts[index] = parsed.omittedLabels.Len()
	}
	if !maps.Equal(counts[0], counts[1]) || partCounts[1] <= partCounts[0] {
		t.Errorf("the counts from %v parts are %v, expected equal counts from more parts", partCounts, counts)
	}
}
