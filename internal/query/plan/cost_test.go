package plan

import (
	"testing"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/query/snapshot"
)

func TestCostOfASectionFollowsTheQueriedPartOfItsTimeRange(t *testing.T) {
	const sectionBytes = 1 << 30
	section := &snapshot.Section{}
	section.Summary.RawBytes, section.Summary.TimeRange = sectionBytes, model.TimeRange{Min: 1, Max: int64(10 * time.Second)}
	for timeRange, expected := range map[model.TimeRange]int64{
		model.AllTime:                          sectionBytes,
		{Min: -1, Max: int64(5 * time.Second)}: sectionBytes / 2,
		{Min: 7, Max: 7}:                       sectionBytes / lightWeightDivisor,
	} {
		s := scatter[struct{}, struct{}]{job: Job[struct{}, struct{}]{Sources: []Source{{Section: section}}, TimeRange: &timeRange}}
		if actual := s.estimateCost([]int{0}); actual != expected {
			t.Errorf("the cost of %+v is %d bytes; expected %d", timeRange, actual, expected)
		}
	}
}
