package peer

import (
	"math"
	"testing"
	"testing/synctest"
)

func TestOffloadedFractionFollowsTheSaturation(t *testing.T) {
	for name, test := range map[string]struct {
		loads map[string]Load
		// expected is the fraction of the tasks for each target.
		expected map[string]float64
	}{
		"spare CPU time":       {map[string]Load{"self": {Saturation: 0.7}, "near": {}, "far": {}}, nil},
		"nearly saturated":     {map[string]Load{"self": {Saturation: 0.85}, "near": {}, "far": {}}, map[string]float64{"near": 0.5}},
		"saturated":            {map[string]Load{"self": {Saturation: 1}, "near": {Saturation: 0.6}, "far": {}}, map[string]float64{"near": 1}},
		"saturated first peer": {map[string]Load{"self": {Saturation: 1}, "near": {Saturation: 1}, "far": {}}, map[string]float64{"far": 1}},
		"saturated cluster":    {map[string]Load{"self": {Saturation: 1}, "near": {Saturation: 1}, "far": {Saturation: 0.96}}, nil},
		"outlier or no report": {map[string]Load{"self": {Saturation: 1}, "near": {IsOutlier: true}}, nil},
	} {
		synctest.Test(t, func(t *testing.T) {
			const taskCount = 4000
			table, actual := NewTable(func(string) Condition { return Healthy }), map[string]float64{}
			for target, load := range test.loads {
				table.RecordLoad(target, load.encodeReport(0))
			}
			for range taskCount {
				if target, isOffloaded := table.SelectOffloadTarget("self", nil, []string{"near"}, []string{"self", "far"}); isOffloaded {
					actual[target] += 1.0 / taskCount
				}
			}
			for _, target := range []string{"self", "near", "far"} {
				if math.Abs(actual[target]-test.expected[target]) > test.expected[target]/8 {
					t.Errorf("%s: the targets got the fractions %.2v; expected %v", name, actual, test.expected)
				}
			}
		})
	}
}
