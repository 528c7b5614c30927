package catalog

import (
	"fmt"
	"slices"
	"testing"

	"ringlog/internal/model"
)

func TestFullRemovalRecordJoinsTheDeletionsOfOneQueryFirst(t *testing.T) {
	var record RemovalRecord
	const ruleCount = 30
	for edit := range 10 {
		for rule := range ruleCount {
			record.addDeletion(model.Deletion{
				Query: fmt.Sprintf(`{app="%d"}`, rule), TimeRange: model.TimeRange{Max: 100}, ExemptSelectors: []string{"common", fmt.Sprint(edit)},
			}, model.AllTime)
		}
	}
	queries := map[string]bool{}
	for _, deletion := range record.Deletions {
		queries[deletion.Query] = true
		if !slices.Contains(deletion.ExemptSelectors, "common") {
			t.Errorf("%+v lacks the exemption that all added deletions have", deletion)
		}
	}
	if len(queries) != ruleCount || len(record.Deletions) != maxRecordedDeletions {
		t.Errorf("the record has %d deletions with the queries %v", len(record.Deletions), queries)
	}
}

func TestFullRemovalRecordJoinsTheNearestRangesFirst(t *testing.T) {
	ranges := []model.TimeRange{{Min: model.AllTime.Min, Max: -1000}}
	for index := range int64(2 * maxRecordedDeletions) {
		ranges = append(ranges, model.TimeRange{Min: 10 * index, Max: 10*index + 1})
	}
	var record RemovalRecord
	for _, timeRange := range ranges {
		record.addDeletion(model.Deletion{Query: model.AllStreamsQuery, TimeRange: timeRange}, model.AllTime)
	}
	if record.Deletions.Overlaps(model.TimeRange{Min: -999, Max: -1}) {
		t.Error("the record selects the widest gap")
	}
	for _, timeRange := range ranges {
		if !slices.ContainsFunc(record.Deletions, func(deletion model.Deletion) bool { return deletion.TimeRange.ContainsRange(timeRange) }) {
			t.Errorf("the record lacks %v", timeRange)
		}
	}
}
