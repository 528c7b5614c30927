package logs

import (
	"testing"

	"ringlog/internal/model"
)

func TestTaskResumesAfterTheSourceThatIsLeastAdvanced(t *testing.T) {
	for direction, expectedArrival := range map[Direction]int64{Forward: 1, Backward: 3} {
		var sources []*sourceProgress
		for _, arrival := range []int64{2, 1, 3} {
			after := newCandidate(model.StreamKey("key"), &model.Entry{Timestamp: 5, Arrival: arrival})
			sources = append(sources, &sourceProgress{start: after.getPosition(), after: after})
		}
		s := search{collector: collector{direction: direction}}
		if actual := s.findResumePoint(sources, []int{0, 1, 2}).Entry.Arrival; actual != expectedArrival {
			t.Errorf("in direction %d, the task resumes after the arrival %d, expected %d", direction, actual, expectedArrival)
		}
	}
}
