package plan

import (
	"testing"
	"time"

	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/query/placement"
	"ringlog/internal/query/snapshot"
	"ringlog/internal/ring"
)

func TestHedgeOfManyObjectsWaitsOnlyForTheFetchesOfOneSubstitute(t *testing.T) {
	const objectCount, objectBytes = 800, 4_000_000
	s := &scatter[int, int]{router: &router{workers: func() placement.Workers {
		return placement.Workers{Nodes: make([]ring.Node, 101)}
	}}}
	var indexes []int
	for index := range objectCount {
		section := &snapshot.Section{Summary: model.Section{Length: objectBytes}, Object: &catalog.Object{}}
		s.job.Sources, indexes = append(s.job.Sources, Source{Section: section}), append(indexes, index)
	}
	for isLight, expected := range map[bool]time.Duration{false: 3200 * time.Millisecond, true: 200 * time.Millisecond} {
		if s.job.IsLight = isLight; s.estimateFetchTime(indexes) != expected {
			t.Errorf("IsLight %v: expected %s, actual %s", isLight, expected, s.estimateFetchTime(indexes))
		}
	}
}
