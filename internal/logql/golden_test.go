package logql_test

import (
	"testing"

	"ringlog/internal/goldentest"
	"ringlog/internal/logql"
	"ringlog/internal/model"
)

// The functions together use every field of a pane.
// The samples are integers, since the exact sum of fractions has several equivalent encodings.
func TestPartialEncoding(t *testing.T) {
	steps := logql.Steps{Start: 60 * second, End: 120 * second, Step: 60 * second}
	run := model.Run{Key: makeKey(map[string]string{"app": "a"}), Entries: []model.Entry{
		{Timestamp: 10 * second, Line: []byte("n=2")}, {Timestamp: 20 * second, Line: []byte("n=3")}, {Timestamp: 70 * second, Line: []byte("n=5")},
	}}
	parseLeaf := func(function string) *logql.Leaf {
		return parseQuery(t, function+`({app="a"} | logfmt | unwrap n [1m])`).Metric.Leaves()[0]
	}
	for function, leaf := range map[string]*logql.Leaf{
		"stdvar_over_time": parseLeaf("stdvar_over_time"), "last_over_time": parseLeaf("last_over_time"),
		"ordered_rate_counter": parseLeaf("rate_counter"),
	} {
		requireGolden := func(partial *logql.Partial, err error) (encoded []byte) {
			t.Helper()
			if err == nil {
				encoded, err = partial.MarshalBinary()
			}
			if err != nil {
				t.Fatalf("%s: %v", function, err)
			}
			goldentest.RequireBytes(t, "v4-"+function+".partial", encoded)
			return encoded
		}
		computed, decoded := leaf.NewPartial(steps, logql.Limits{}), leaf.NewPartial(steps, logql.Limits{})
		encoded := requireGolden(computed, computed.Add(run))
		requireGolden(decoded, decoded.MergeBinary(encoded))
		for length := range encoded {
			if leaf.NewPartial(steps, logql.Limits{}).MergeBinary(encoded[:length]) == nil {
				t.Errorf("%s: the first %d of %d bytes gave no error", function, length, len(encoded))
			}
		}
	}
}
