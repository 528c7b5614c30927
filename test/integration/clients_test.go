//go:build integration

package integration

import (
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"ringlog/internal/client"
	"ringlog/internal/localcluster"
	"ringlog/internal/localcluster/clustertest"
	"ringlog/internal/require"
)

// clientMessages are what each client logs. The npm clients give many of the repeated messages equal timestamps.
var clientMessages = slices.Concat(
	[]string{`quote " backslash \ braces {a="b"}`, "größe 日本語 🙂"},
	slices.Repeat([]string{"repeated"}, 600),
)

func TestRealClientsPush(t *testing.T) {
	t.Parallel()
	runOTelClient := func(compression string) func(*testing.T, string) {
		return func(t *testing.T, url string) {
			command := exec.CommandContext(t.Context(), "go", "run", ".")
			command.Dir, command.Stdin = "otelclient", strings.NewReader(strings.Join(clientMessages, "\n"))
			runCommand(t, command, "OTEL_SERVICE_NAME=checkout", "OTEL_EXPORTER_OTLP_ENDPOINT="+url+"/otlp",
				"OTEL_EXPORTER_OTLP_HEADERS=X-Scope-OrgID=acme", "OTEL_EXPORTER_OTLP_COMPRESSION="+compression)
		}
	}
	runScript := func(arguments ...string) func(*testing.T, string) {
		return func(t *testing.T, url string) {
			runCommand(t, newNodeCommand(t, slices.Concat(arguments, []string{url}, clientMessages)...))
		}
	}
	const (
		otelPipeline    = `| scope_name="otelclient" | order_count=3`
		winstonPipeline = `| pattern "<message> {\"level\"<_>" | line_format "{{.message}}"`
	)
	for _, testCase := range []struct {
		name string
		send func(t *testing.T, url string)
		// pipeline turns the stored lines back into clientMessages.
		pipeline string
	}{
		{"OpenTelemetry Go SDK", runOTelClient("none"), otelPipeline},
		{"OpenTelemetry Go SDK with gzip", runOTelClient("gzip"), otelPipeline},
		{"pino-loki", runScript("send_pino.js"), `| json | line_format "{{.msg}}"`},
		{"winston-loki with JSON", runScript("send_winston.js", "json"), winstonPipeline},
		{"winston-loki with protobuf", runScript("send_winston.js", "protobuf"), winstonPipeline},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			cluster := clustertest.Start(t, localcluster.Config{NodeCount: 3})
			startTime := time.Now().Add(-time.Second)
			testCase.send(t, cluster.Nodes[0].HTTPURL)

			reader, err := client.New(client.Config{URL: cluster.Nodes[1].HTTPURL, Tenant: "acme"})
			require.NoError(t, err)
			result, err := reader.QueryRange(t.Context(), client.Query{
				Expression: fmt.Sprintf(`{service_name="checkout"} | detected_level="warn" %s`, testCase.pipeline),
				Start:      startTime.UnixNano(), End: time.Now().Add(time.Second).UnixNano(), Limit: 1000, Forward: true,
			})
			require.NoError(t, err)
			var actual []string
			for _, entry := range result.Entries {
				actual = append(actual, entry.Line)
			}
			require.Equal(t, clientMessages, actual)
		})
	}
}
