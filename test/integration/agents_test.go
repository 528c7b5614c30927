//go:build integration

package integration

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"ringlog/internal/client"
	"ringlog/internal/localcluster"
	"ringlog/internal/localcluster/clustertest"
	"ringlog/internal/wait/waittest"
)

// In a configuration, ADDRESS is that of a node.
var agents = []struct {
	program, config string
	arguments       []string
	// pipeline turns the stored lines back into those of input.log.
	pipeline string
}{
	{"otelcol", `
receivers: {file_log: {include: [input.log], start_at: beginning}}
exporters:
  otlp_grpc: {endpoint: ADDRESS, tls: {insecure: true}, compression: zstd}
service:
  telemetry: {metrics: {level: none}}
  pipelines: {logs: {receivers: [file_log], exporters: [otlp_grpc]}}
`, []string{"--config=config"}, ""},
	{"telegraf", `
[agent]
flush_interval = "1s"
metric_buffer_limit = 100000
[[inputs.tail]]
files = ["input.log"]
initial_read_offset = "beginning"
data_format = "value"
data_type = "string"
[[outputs.loki]]
domain = "http://ADDRESS"
`, []string{"--config=config"}, `| logfmt | line_format "{{.value}}"`},
	{"syslog-ng", `
@version: current
options { frac-digits(6); };
log {
  source { file("input.log" flags(no-parse) log-fetch-limit(1000) log-iw-size(10000)); };
  destination {
    http(url("http://ADDRESS/loki/api/v1/push") headers("Content-Type: application/json")
      batch-lines(500) batch-timeout(200) body-prefix('{"streams":[{"stream":{"job":"syslog"},"values":[') delimiter(",") body-suffix("]}]}")
      body('["$(substr ${UNIXTIME} 0 10)${USEC}000","${MESSAGE}"]'));
  };
  flags(flow-control);
};
`, []string{"--foreground", "--stderr", "--no-caps", "--cfgfile=DIRECTORY/config", "--persist-file=DIRECTORY/persist", "--pidfile=DIRECTORY/pid",
		"--control=control"}, ""},
	{"rsyslogd", `
global(workDirectory="DIRECTORY")
module(load="imfile")
module(load="omelasticsearch")
input(type="imfile" file="DIRECTORY/input.log" tag="app")
action(type="omelasticsearch" server="http://ADDRESS" searchIndex="syslog" searchType="" bulkmode="on" action.resumeRetryCount="-1")
`, []string{"-n", "-f", "config", "-i", "DIRECTORY/pid"}, `| json | line_format "{{.message}}"`},
}

func TestRealAgentsDeliverEveryLine(t *testing.T) {
	t.Parallel()
	var expected []string
	for index := range 20_000 {
		// Repeated lines share timestamps, within pushes and across them.
		expected = append(expected, fmt.Sprintf("größe %d", index*(index%2)))
	}
	input := strings.Join(expected, "\n") + "\n"
	slices.Sort(expected)
	for _, agent := range agents {
		t.Run(agent.program, func(t *testing.T) {
			t.Parallel()
			nodeURL := clustertest.Start(t, localcluster.Config{NodeCount: 3}).Nodes[0].HTTPURL
			config := strings.ReplaceAll(agent.config, "ADDRESS", strings.TrimPrefix(nodeURL, "http://"))
			startTime := time.Now().Add(-time.Minute)
			startProgram(t, agent.program, map[string]string{"config": config, "input.log": input}, agent.arguments...)
			reader, err := client.New(client.Config{URL: nodeURL, Retry: client.RetryPolicy{Timeout: clustertest.StartTimeout}})
			requireNoError(t, err)
			var actual []string
			waittest.WaitUntil(t, clustertest.StartTimeout, "all lines have arrived", func() bool {
				result, err := reader.QueryRange(t.Context(), client.Query{
					Expression: `{service_name=~".+"} ` + agent.pipeline, Start: startTime.UnixNano(), End: time.Now().UnixNano(), Limit: client.MaxPageSize,
				})
				requireNoError(t, err)
				actual = actual[:0]
				for _, entry := range result.Entries {
					actual = append(actual, entry.Line)
				}
				return len(actual) >= len(expected)
			})
			slices.Sort(actual)
			requireEqual(t, expected, actual)
		})
	}
}
