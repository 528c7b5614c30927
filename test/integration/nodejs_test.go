//go:build integration

package integration

import (
	"bytes"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"ringlog/internal/client"
	"ringlog/internal/localcluster"
	"ringlog/internal/localcluster/clustertest"
	"ringlog/internal/require"
)

// listOrderNumbers returns N of each line with "order N" that node has for the tenant acme, oldest first.
func listOrderNumbers(t *testing.T, node *localcluster.Process) (numbers []string) {
	t.Helper()
	reader, err := client.New(client.Config{URL: node.HTTPURL, Tenant: "acme", Retry: client.RetryPolicy{Timeout: time.Minute}})
	require.NoError(t, err)
	query := client.Query{Expression: "{app=\"checkout\"} | regexp `order (?P<n>\\d+)` | line_format `{{.n}}`",
		Start: time.Now().Add(-time.Hour).UnixNano(), End: time.Now().Add(time.Minute).UnixNano(), Forward: true}
	for page, err := range reader.QueryPages(t.Context(), query, client.MaxPageSize) {
		require.NoError(t, err)
		for _, entry := range page.Entries {
			numbers = append(numbers, entry.Line)
		}
	}
	return numbers
}

func formatNumbers(count int) (numbers []string) {
	for number := range count {
		numbers = append(numbers, strconv.Itoa(number))
	}
	return numbers
}

// The lines exceed the limit of one push, and the first is too long.
func TestNodeJSPipelineDeliversEachLineAcrossARestart(t *testing.T) {
	t.Parallel()
	const lineCount = 45_000
	for _, library := range []string{"pino", "winston"} {
		t.Run(library, func(t *testing.T) {
			cluster := clustertest.Start(t, localcluster.Config{NodeCount: 3})
			lines, err := newNodeCommand(t, "print_lines.js", library, strconv.Itoa(lineCount)).Output()
			require.NoError(t, err)
			push := exec.CommandContext(t.Context(), clustertest.GetProgramPath(t, "ringlog"), "push", "--url", cluster.Nodes[0].HTTPURL,
				"--tenant", "acme", "--label", "app=checkout", "--retry-timeout", "24h")
			var messages bytes.Buffer
			push.Stderr = &messages
			input, err := push.StdinPipe()
			require.NoError(t, err)
			require.NoError(t, push.Start())

			// The command reads ahead by at most two batches, so it is pushing when this write returns.
			const bytesBeforeRestart = 5 << 20
			_, err = input.Write(lines[:bytesBeforeRestart])
			require.NoError(t, err)
			cluster.Nodes[0].Kill()
			go func() {
				defer input.Close()
				_, _ = input.Write(lines[bytesBeforeRestart:]) // An error shows as missing lines.
			}()
			require.NoError(t, localcluster.StartProcesses(t.Context(), cluster.Nodes[0]))

			if err := push.Wait(); !strings.Contains(messages.String(), "skipped 1 line; all other lines are stored") {
				t.Fatalf("ringlog push: %v\n%s", err, &messages)
			}
			require.Equal(t, formatNumbers(lineCount), listOrderNumbers(t, cluster.Nodes[1]))
		})
	}
}

func TestPinoLokiDeliversABurst(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Config{NodeCount: 3})
	expected, arguments := formatNumbers(15_000), []string{"send_pino.js", cluster.Nodes[0].HTTPURL}
	for _, number := range expected {
		arguments = append(arguments, "order "+number)
	}
	runCommand(t, newNodeCommand(t, arguments...))
	// Two batches with lines of one millisecond may arrive in either order.
	require.Equal(t, slices.Sorted(slices.Values(expected)), slices.Sorted(slices.Values(listOrderNumbers(t, cluster.Nodes[1]))))
}

// A limit of docs/guarantees.md: after a 400, the library resends its lines in a larger batch.
func TestWinstonLokiRepeatsButLosesNoLineAfterAnInvalidLine(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Config{NodeCount: 3})
	runCommand(t, newNodeCommand(t, "resend_winston.js", cluster.Nodes[0].HTTPURL))
	require.Equal(t, []string{"0", "0", "1"}, listOrderNumbers(t, cluster.Nodes[1]))
}
