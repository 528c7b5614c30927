package query_test

import (
	"fmt"
	"strings"
	"testing"
)

func TestLabelReplaceInsideASumKeepsFewSeriesAndItsError(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	c.pushNumberedLines(200, 12)
	run := func(arguments, stages string) (string, int64, error) {
		request := newInstantRequest(`sum by (g) (label_replace(count_over_time({app="web"} ` + stages + ` [1h]), ` + arguments + `))`)
		result, err := c.queriers[0].Metrics.QueryMetric(t.Context(), request)
		var values []string
		for _, series := range result.Series {
			values = append(values, fmt.Sprint(series.Labels.Get("g"), "=", series.Points[0].Value))
		}
		return strings.Join(values, " "), result.Statistics.MessageBytes, err
	}
	const distinctLabels = `| pattern "line <number>"`
	actual, messageBytes, err := run(`"g", "$1", "pod", "(1).*"`, distinctLabels)
	if expected := "=1800 1=600"; actual != expected || err != nil || messageBytes > 8000 {
		t.Errorf("expected %q from few bytes, actual %q from %d bytes, and the error %v", expected, actual, messageBytes, err)
	}
	// Three pods get one name. Their series are equal only if no other label tells them apart.
	if actual, _, err := run(`"pod", "$1", "pod", "(1).*"`, distinctLabels); actual != "=2400" || err != nil {
		t.Errorf("expected %q, actual %q and the error %v", "=2400", actual, err)
	}
	if _, _, err := run(`"pod", "$1", "pod", "(1).*"`, ""); err == nil || !strings.Contains(err.Error(), "several samples with the labels") {
		t.Errorf("expected the error for equal labels, actual %v", err)
	}
}
