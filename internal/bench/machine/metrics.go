package machine

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"ringlog/internal/client"
)

// CPUMetric is the user and system time of a server.
const CPUMetric = "process_cpu_seconds_total"

// FormatKey returns the key of the series of the metric name that have one label.
func FormatKey(name, labelName, labelValue string) string {
	return fmt.Sprintf("%s{%s=%q}", name, labelName, labelValue)
}

// FetchMetrics returns the sum of the series of each metric of server, under NAME for all of them and under
// NAME{LABEL="VALUE"} for those with that label, unless it names a tenant. A histogram gives NAME_sum and NAME_count.
func FetchMetrics(ctx context.Context, server *client.Client, timeout time.Duration) (map[string]float64, error) {
	body, err := FetchPath(ctx, server, "/metrics", timeout)
	if err != nil {
		return nil, err
	}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(bytes.NewReader(body))
	if err != nil {
		return nil, fmt.Errorf("parse /metrics: %w", err)
	}
	if families[CPUMetric] == nil {
		return nil, fmt.Errorf("/metrics lacks %s", CPUMetric)
	}
	metrics := map[string]float64{}
	for familyName, family := range families {
		for _, series := range family.GetMetric() {
			addValue := func(name string, value float64) {
				metrics[name] += value
				for _, label := range series.GetLabel() {
					if label.GetName() != "tenant" {
						metrics[FormatKey(name, label.GetName(), label.GetValue())] += value
					}
				}
			}
			if histogram := series.GetHistogram(); histogram != nil {
				addValue(familyName+"_sum", histogram.GetSampleSum())
				addValue(familyName+"_count", float64(histogram.GetSampleCount()))
			} else {
				addValue(familyName, series.GetCounter().GetValue()+series.GetGauge().GetValue()+series.GetUntyped().GetValue())
			}
		}
	}
	return metrics, nil
}

// FetchPath returns the body of GET path within timeout.
func FetchPath(ctx context.Context, server *client.Client, path string, timeout time.Duration) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return server.Do(ctx, client.Request{Method: http.MethodGet, Path: path})
}
