//go:build integration

package integration

import (
	"os/exec"
	"strconv"
	"strings"
	"testing"

	"ringlog/internal/localcluster/clustertest"
	"ringlog/internal/require"
)

// The benchmark's checker must accept the answers of a log store that shares no code with it.
func TestBenchmarkRunsAgainstVictoriaLogs(t *testing.T) {
	t.Parallel()
	basePort, err := clustertest.FindFreeBasePort(1)
	require.NoError(t, err)
	output := runCommand(t, exec.CommandContext(t.Context(), clustertest.GetProgramPath(t, "ringlog-bench"),
		"--system", "victorialogs", "--binary", findProgram(t, "victoria-logs"), "--base-port", strconv.Itoa(basePort),
		"--data-dir", t.TempDir(), "--tenants", "4", "--streams", "200", "--lines", "20000", "--lines-per-push", "100",
		"--verify-lines", "-1", "--suite"))
	output = strings.Join(strings.Fields(output), " ")
	for _, expected := range []string{"acknowledged 20,000 lines", "20,000 lines compared", "checker 0 violations"} {
		if !strings.Contains(output, expected) {
			t.Errorf("the output lacks %q:\n%s", expected, output)
		}
	}
}
