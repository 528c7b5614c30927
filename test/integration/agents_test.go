//go:build integration

package integration

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"ringlog/internal/client"
	"ringlog/internal/localcluster"
	"ringlog/internal/localcluster/clustertest"
	"ringlog/internal/require"
	"ringlog/internal/wait/waittest"
)

// agentProgram is an agent that follows the file input.log. In a configuration, $ADDRESS is the address of a node, $DIRECTORY
// holds input.log, and $TENANT and $TOKEN are the credentials.
type agentProgram struct {
	name      string
	arguments []string
	// inputConfig is the configuration without an output.
	inputConfig string
}

var collector = agentProgram{"otelcol", []string{"--config=config"}, `
receivers: {file_log: {include: [$DIRECTORY/input.log], start_at: beginning}}
`}

func formatCollectorOutput(exporter, settings string) string {
	return fmt.Sprintf(`
exporters: {%[1]s: {%[2]s, headers: {Authorization: Bearer $TOKEN}}}
service:
  telemetry: {metrics: {level: none}}
  pipelines: {logs: {receivers: [file_log], exporters: [%[1]s]}}
`, exporter, settings)
}

var telegraf = agentProgram{"telegraf", []string{"--config=config"}, `
[agent]
flush_interval = "1s"
[[inputs.tail]]
files = ["$DIRECTORY/input.log"]
initial_read_offset = "beginning"
watch_method = "poll"
data_format = "value"
data_type = "string"
`}

// coarseTelegraf sends equal batches for equal lines.
var coarseTelegraf = agentProgram{telegraf.name, telegraf.arguments, telegraf.inputConfig + `precision = "1s"`}

const telegrafBulkOutput = `
[[outputs.elasticsearch]]
urls = ["http://$ADDRESS"]
index_name = "telegraf"
auth_bearer_token = "$TOKEN"
manage_template = true
template_name = "telegraf"
`

// formatTelegrafOutput sends the array that the JSONata expression transformation makes of each batch.
func formatTelegrafOutput(path, scheme, transformation string) string {
	return fmt.Sprintf(`
[[outputs.http]]
url = "http://$ADDRESS%s"
headers = {Authorization = "%s $TOKEN"}
content_encoding = "gzip"
data_format = "json"
json_transformation = '%s'
`, path, scheme, transformation)
}

var rsyslog = agentProgram{"rsyslogd", []string{"-n", "-f", "config", "-iNONE"}, `
global(workDirectory="$DIRECTORY" processInternalMessages="on")
module(load="imfile" mode="polling")
module(load="omelasticsearch")
input(type="imfile" file="$DIRECTORY/input.log" tag="app")
if $inputname != "imfile" then stop
`}

func formatRsyslogOutput(settings string) string {
	return `action(type="omelasticsearch" server="$ADDRESS" uid="$TENANT" pwd="$TOKEN" action.resumeRetryCount="-1" ` + settings + ")\n"
}

// rsyslogOutputWithIDs is the action of docs/json-inputs.md.
var rsyslogOutputWithIDs = `main_queue(queue.dequeueBatchSize="32")
template(name="id" type="string" string="%uuid%")
` + formatRsyslogOutput(`bulkmode="on" dynbulkid="on" bulkid="id"`)

// formatDistinctLine is for the protocols in which equal lines with one timestamp in two pushes are a resend.
func formatDistinctLine(index int) string { return fmt.Sprintf(`%05d größe "quoted" C:\path`, index) }

var agentCases = []struct {
	// tenant also names the case.
	tenant       string
	program      agentProgram
	outputConfig string
	// query returns the lines of input.log.
	query     string
	lineCount int
	// formatLine returns the line with an index.
	formatLine func(index int) string
}{
	{"collector-grpc", collector, formatCollectorOutput("otlp_grpc", `endpoint: "$ADDRESS", tls: {insecure: true}`),
		`{service_name="unknown_service"}`, 20_000, formatDistinctLine},
	{"collector-http", collector, formatCollectorOutput("otlp_http", `endpoint: "http://$ADDRESS"`),
		`{service_name="unknown_service"}`, 20_000, formatDistinctLine},
	{"telegraf-bulk", telegraf, telegrafBulkOutput, `{index="telegraf"} | json | line_format "{{.tail_value}}"`, 20_000, formatDistinctLine},
	{"telegraf-equal-batches", coarseTelegraf, telegrafBulkOutput + "metric_batch_size = 30\n",
		`{index="telegraf"} | json | line_format "{{.tail_value}}"`, 3000, func(int) string { return "connection refused" }},
	{"telegraf-ndjson", telegraf, formatTelegrafOutput("/ndjson?label_fields=name", "Bearer", "metrics"),
		`{name="tail"} | json | line_format "{{.fields_value}}"`, 20_000, formatDistinctLine},
	{"telegraf-splunk", telegraf,
		formatTelegrafOutput("/services/collector", "Splunk", `metrics.{"time": timestamp, "source": name, "event": fields.value}`),
		`{source="tail"}`, 20_000, formatDistinctLine},
	{"rsyslog-bulk", rsyslog, formatRsyslogOutput(`bulkmode="on"`), `{index="system"} | json | line_format "{{.message}}"`, 20_000, formatDistinctLine},
	{"rsyslog-documents", rsyslog, formatRsyslogOutput(""), `{index="system"} | json | line_format "{{.message}}"`, 100, formatDistinctLine},
}

func createToken(t *testing.T, operator *client.Client, tenant string) string {
	t.Helper()
	body, err := operator.Do(t.Context(), client.Request{
		Method: http.MethodPost, Path: "/admin/tokens", Body: fmt.Appendf(nil, `{"tenant":%q,"scopes":["read","write"]}`, tenant),
	})
	require.NoError(t, err)
	var token struct{ Credential string }
	require.NoError(t, json.Unmarshal(body, &token))
	return token.Credential
}

func TestRealAgentsDeliverEveryLine(t *testing.T) {
	t.Parallel()
	runAgents(t, "", func(lineCount int, formatLine func(int) string) (input, expected []string) {
		for index := range lineCount {
			input = append(input, formatLine(index))
		}
		return input, input
	})
}

// The lines that remain differ only in their redacted text.
func TestIngestionRulesApplyToRealAgents(t *testing.T) {
	t.Parallel()
	const limits = `
ingestion_rules:
  - {action: drop, query: '{} |= "healthz"'}
  - {action: redact, query: '{}', pattern: '\b4[0-9]{15}\b', replacement: CARD}
  - {action: drop, query: '{} | log_file_name != ""'}
otlp_config: {log_attributes: [{action: drop, attributes: [log.file.name]}]}`
	runAgents(t, limits, func(lineCount int, _ func(int) string) (input, expected []string) {
		for index := range lineCount / 10 {
			input = append(input, fmt.Sprint("GET /healthz ", index), fmt.Sprintf("paid 4%015d", index))
			expected = append(expected, "paid CARD")
		}
		return input, expected
	})
}

// runAgents runs each of agentCases for a tenant with limits. listLines returns the input and the sorted stored lines.
func runAgents(t *testing.T, limits string, listLines func(lineCount int, formatLine func(int) string) (input, expected []string)) {
	const operatorToken = "operator-token-from-file"
	tokenPath := filepath.Join(t.TempDir(), "operator-token")
	require.NoError(t, os.WriteFile(tokenPath, []byte(operatorToken), 0o600))
	cluster := clustertest.Start(t, localcluster.Config{NodeCount: 3, ServeArguments: []string{"--auth=token", "--operator-token-file", tokenPath}})
	nodeURL := cluster.Nodes[0].HTTPURL
	newClient := func(t *testing.T, token string) *client.Client {
		created, err := client.New(client.Config{URL: nodeURL, Token: token, Retry: client.RetryPolicy{Timeout: clustertest.StartTimeout}})
		require.NoError(t, err)
		return created
	}
	for _, testCase := range agentCases {
		t.Run(testCase.tenant, func(t *testing.T) {
			token, directory := createToken(t, newClient(t, operatorToken), testCase.tenant), t.TempDir()
			if limits != "" {
				request := client.Request{Method: http.MethodPatch, Path: "/admin/tenants/" + testCase.tenant, Body: []byte(limits)}
				require.Value(newClient(t, operatorToken).Do(t.Context(), request))
			}
			t.Parallel()
			input, expected := listLines(testCase.lineCount, testCase.formatLine)
			require.NoError(t, os.WriteFile(filepath.Join(directory, "input.log"), []byte(strings.Join(input, "\n")+"\n"), 0o600))
			config := strings.NewReplacer("$ADDRESS", strings.TrimPrefix(nodeURL, "http://"), "$DIRECTORY", directory,
				"$TENANT", testCase.tenant, "$TOKEN", token).Replace(testCase.program.inputConfig + testCase.outputConfig)
			startTime := time.Now().Add(-time.Minute)
			startServer(t, testCase.program.name, map[string]string{"config": config}, testCase.program.arguments...)

			reader := newClient(t, token)
			var actual []string
			waittest.WaitUntil(t, 2*time.Minute, "all lines have arrived", func() bool {
				result, err := reader.QueryRange(t.Context(), client.Query{
					Expression: testCase.query, Start: startTime.UnixNano(), End: time.Now().UnixNano(), Limit: client.MaxPageSize,
				})
				require.NoError(t, err)
				actual = actual[:0]
				for _, entry := range result.Entries {
					actual = append(actual, entry.Line)
				}
				return len(actual) >= len(expected)
			})
			slices.Sort(actual)
			require.Equal(t, expected, actual)
		})
	}
}

func TestTelegrafContinuesAfterARejectedLineWhoseStartIsKept(t *testing.T) {
	t.Parallel()
	nodeURL, directory := clustertest.Start(t, localcluster.Config{NodeCount: 3}).Nodes[0].HTTPURL, t.TempDir()
	input := "before\noversized" + strings.Repeat("x", 2<<20) + "\nafter\n"
	require.NoError(t, os.WriteFile(filepath.Join(directory, "input.log"), []byte(input), 0o600))
	output := strings.Replace(telegrafBulkOutput, `auth_bearer_token = "$TOKEN"`, "metric_batch_size = 1", 1)
	config := strings.NewReplacer("$ADDRESS", strings.TrimPrefix(nodeURL, "http://"), "$DIRECTORY", directory).
		Replace(telegraf.inputConfig + output)
	startTime := time.Now().Add(-time.Minute).UnixNano()
	startServer(t, telegraf.name, map[string]string{"config": config}, telegraf.arguments...)
	reader, err := client.New(client.Config{URL: nodeURL, Retry: client.RetryPolicy{Timeout: clustertest.StartTimeout}})
	require.NoError(t, err)
	countLines := func(filter string) int64 {
		count, err := reader.CountEntries(t.Context(), `{index="telegraf"}`+filter, startTime, time.Now().UnixNano())
		require.NoError(t, err)
		return count
	}
	waittest.WaitUntil(t, time.Minute, "the last line has arrived", func() bool { return countLines(` |= "after"`) > 0 })
	require.Equal(t, []int64{3, 1}, []int64{countLines(""), countLines(` |= "oversized" | ringlog_rejected="too_long"`)})
}
