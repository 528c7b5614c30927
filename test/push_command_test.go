package test

import (
	"fmt"
	"net/http"
	"os/exec"
	"strings"
	"testing"
	"time"

	"ringlog/internal/localcluster"
)

func TestPushStoresTheTextOrNamesWhatItOmits(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	requireOutput := func(expectedStatus int, arguments []string, expectedTexts ...string) {
		t.Helper()
		command := exec.Command(getBinaryPath(t), append(arguments, "--url", cluster.Nodes[0].HTTPURL)...)
		output, _ := command.CombinedOutput()
		for _, expected := range expectedTexts {
			if command.ProcessState.ExitCode() != expectedStatus || !strings.Contains(string(output), expected) {
				t.Errorf("%q: expected exit status %d and %q; actual %s and %q", arguments, expectedStatus, expected, command.ProcessState, output)
			}
		}
	}
	long := writeTemporaryFile(t, "long.log", "a\n"+strings.Repeat("x", 2<<20)+strings.Repeat("\nshort", 60_000))
	latin := writeTemporaryFile(t, "latin.log", "first\nM\xfcller\n")
	requireOutput(1, []string{"push", long, latin}, "line 2 is not UTF-8", "nothing was pushed")
	requireOutput(1, []string{"push", "--encoding=latin1", long, latin}, "skipped line 2: it has 2097152 bytes", "pushed 60,001 lines", "pushed 2 lines")
	requireOutput(0, []string{"query", "--instant", `sum(count_over_time({job=~"long|latin"}[1h]))`}, " 60003\n")
	requireOutput(0, []string{"query", `{job="latin"} |= "ü"`}, "Müller")

	client := cluster.getClient(t, 1, "legacy")
	body := fmt.Appendf(nil, `{"streams":[{"labels":"{app=\"a\"}","entries":[{"ts":%q,"line":"started"}]}]}`, baseTime.Format(time.RFC3339Nano))
	client.withHeader("Content-Type", "application/json").send(http.MethodPost, "/api/prom/push", body).requireStatus(http.StatusNoContent)
	requireEqual(t, []string{"started"}, client.queryLines(`{app="a"}`))
}
