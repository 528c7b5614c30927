package query_test

import (
	"fmt"
	"testing"

	"ringlog/internal/query"
)

func TestSeriesLimitDoesNotApplyToAnOperandWithoutKeyLabels(t *testing.T) {
	const podCount = 8
	c := newTestCluster(t, 3, func(config *query.Config) { config.MaxSeries = 2 })
	c.pushNumberedLines(1, podCount)
	for template, expected := range map[string]float64{
		`topk(1, %s / on () group_left () sum(count_over_time({app="web"}[1h])))`: 1.0 / podCount,
		`count(%s or vector(0))`:                                   podCount + 1,
		`count(%[1]s > on () group_left () sum(%[1]s) / 1000)`:     podCount,
		`count(label_replace(%s, "pod", "pod-$1", "pod", "(.*)"))`: podCount,
	} {
		text := fmt.Sprintf(template, `sum by (pod) (count_over_time({app="web"}[1h]))`)
		result, err := c.queriers[0].Metrics.QueryMetric(t.Context(), newInstantRequest(text))
		if err != nil || len(result.Series) != 1 || result.Series[0].Points[0].Value != expected {
			t.Errorf("%s: expected %v, actual %v and error %v", text, expected, result.Series, err)
		}
	}
}
