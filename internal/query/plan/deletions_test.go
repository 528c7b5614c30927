package plan

import (
	"fmt"
	"testing"

	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/query/snapshot"
	"ringlog/internal/query/wire"
)

func TestTaskGetsExactlyTheDeletionsThatItsSourcesMayHave(t *testing.T) {
	timeRange := model.TimeRange{Min: 10, Max: 20}
	processed, other := model.Deletion{Query: "processed", TimeRange: model.AllTime}, model.Deletion{Query: "other", TimeRange: model.AllTime}
	cancelable := model.Deletion{Query: "cancelable", TimeRange: model.AllTime, IsCancelable: true}
	retention := model.Deletion{Query: "retention", TimeRange: model.TimeRange{Max: 15}, IsRetention: true}
	newSource := func(purged ...model.Deletion) Source {
		object := &catalog.Object{Section: model.Section{TimeRange: timeRange}, PurgeDigest: model.Deletions(purged).ComputeDigest(timeRange)}
		return Source{Section: &snapshot.Section{Summary: object.Section, Object: object}}
	}
	for _, test := range []struct {
		deletions model.Deletions
		sources   []Source
		expected  string
	}{
		{model.Deletions{processed}, []Source{newSource(processed)}, "[] []"},
		{model.Deletions{processed}, []Source{newSource(), newSource(processed)}, "[processed] [1]"},
		{model.Deletions{processed, other}, []Source{newSource(processed)}, "[processed other] []"},
		{model.Deletions{processed, cancelable, retention}, []Source{newSource(processed)}, "[cancelable retention] []"},
		{model.Deletions{processed, cancelable}, []Source{newSource(processed), newSource()}, "[processed cancelable] []"},
		{model.Deletions{cancelable, {Query: "earlier", TimeRange: model.TimeRange{Max: 9}}}, []Source{newSource()}, "[cancelable] []"},
	} {
		var header wire.Header
		(&Query{deletions: test.deletions}).addDeletions(&header, test.sources, []int{0, 1}[:len(test.sources)], nil)
		var queries []string
		for _, deletion := range header.Deletions {
			queries = append(queries, deletion.Query)
		}
		if actual := fmt.Sprint(queries, header.PurgedSections); actual != test.expected {
			t.Errorf("%v: expected %s, actual %s", test.deletions, test.expected, actual)
		}
	}
}
