package checker

import (
	"testing"

	"ringlog/internal/bench/workload"
	"ringlog/internal/client"
	"ringlog/internal/model"
)

func TestTotalExcludesRefusedPushes(t *testing.T) {
	history := newFixture(t, 0, 2).history
	if actual, expected := history.GetTotal(0), (Total{Acknowledged: 3 * linesPerPush, Sent: 4 * linesPerPush}); actual != expected {
		t.Errorf("the total is %+v; expected %+v", actual, expected)
	}
}

func TestCheckTotalsFindsEachWrongCount(t *testing.T) {
	totals := map[string]Total{"a": {Acknowledged: 20, Sent: 20}, "b": {Acknowledged: 0, Sent: 20}}
	for name, testCase := range map[string]struct {
		counts    map[string]float64
		isCorrect bool
	}{
		"only acknowledged lines": {map[string]float64{"a": 20}, true},
		"also optional lines":     {map[string]float64{"a": 20, "b": 20}, true},
		"missing line":            {map[string]float64{"a": 19, "b": 1}, false},
		"repeated line":           {map[string]float64{"a": 21}, false},
		"missing cluster":         {map[string]float64{"b": 20}, false},
		"unknown cluster":         {map[string]float64{"a": 20, "c": 1}, false},
	} {
		var answer []client.Series
		for cluster, count := range testCase.counts {
			answer = append(answer, client.Series{
				Labels: model.Labels{{Name: workload.ClusterLabel, Value: cluster}}, Samples: []client.Sample{{Value: count}},
			})
		}
		if violation := CheckTotals(totals, answer); (violation == nil) != testCase.isCorrect {
			t.Errorf("%s: the violation is %v; expected a correct answer: %t", name, violation, testCase.isCorrect)
		}
	}
}
