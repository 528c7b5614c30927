package bench

import (
	"regexp"
	"strings"
	"testing"
	"time"

	"ringlog/internal/bench/machine"
	"ringlog/internal/require"
)

// newNodeRecord returns a machine of 4 cores whose server takes one, and whose pushes take pushSeconds.
func newNodeRecord(index int, startTime time.Time, stolenCores, pushSeconds float64) *machine.Record {
	const pushRoute = `{route="POST /loki/api/v1/push"}`
	samples := []machine.Sample{{Time: startTime.Add(time.Duration(index-20) * time.Second),
		Values: map[string]float64{"ready_process_start_time_seconds": float64(startTime.Unix() - 21)}}}
	for second := 0.0; second <= 200; second += 5 {
		values := map[string]float64{backlogMetric: max(185-second, 0)}
		for key, rate := range map[string]float64{
			"machine_cpu_seconds_total": 4, `machine_cpu_seconds_total{mode="steal"}`: stolenCores, machine.CPUMetric: 1,
			`machine_received_bytes_total{interface="eth0"}`: 30e6, `machine_received_bytes_total{interface="lo"}`: 1e6,
			"ringlog_http_request_duration_seconds_sum" + pushRoute: pushSeconds, "ringlog_http_request_duration_seconds_count" + pushRoute: 1,
		} {
			values[key] = rate * second
		}
		samples = append(samples, machine.Sample{Time: startTime.Add(toDuration(second)), Values: values})
	}
	return machine.NewRecord(getNodeName(index), samples)
}

func TestTimeTableDividesTheRunAndExplainsTheSlowestNode(t *testing.T) {
	config := newScenarioConfig()
	config.Faults = nil
	report := &Report{Config: config, StartTime: time.Unix(1000, 0), LoadDuration: config.Load.Duration,
		Generators: []GeneratorSummary{{Index: 0, LoadDuration: config.Load.Duration}},
		Cells:      []Cell{{CellKey: CellKey{operationPush, groupQuiet, 3, 0}, Volume: Volume{Lines: 6_000_000}}}}
	options := PrintOptions{MetricPattern: regexp.MustCompile("backlog")}
	for index := range 9 {
		options.Machines = append(options.Machines, newNodeRecord(index, report.StartTime, 0, 0.01))
	}
	options.Machines = append(options.Machines, newNodeRecord(9, report.StartTime, 2, 0.5))
	var output strings.Builder
	require.NoError(t, report.PrintText(&output, options))
	for _, expected := range []string{
		"node-9 0 50 30.0 0.0 0 0.0 1.00",
		"start, until ready 10 5.0 s 9.0 s 10.0 s",
		"flush of all records, after the load 10 5.0 s 5.0 s 5.0 s",
		"final count 1 unfinished",
		"warm-up baseline burst recovery after the burst seconds 0 to 10 10 to 30 30 to 90 90 to 120 120 to 180",
		"µs a line - - 100.0 - -",
		"a node is withheld by its host, %: mean; max 5; 50",
		"half; 90%; slowest 10.0; 10.0; 500.0",
		"why the slowest tenth was slow a slower machine: 1",
		"ingester_backlog_bytes 1.8e+03",
	} {
		if !strings.Contains(strings.Join(strings.Fields(output.String()), " "), expected) {
			t.Errorf("the report lacks %q:\n%s", expected, &output)
		}
	}
}
