//go:build integration

package integration

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"ringlog/internal/localcluster/clustertest"
	"ringlog/internal/wait/waittest"
)

// startProgram runs a program until the end of the test, in a new directory that holds files. Its path replaces
// DIRECTORY in the files and the arguments.
func startProgram(t *testing.T, name string, files map[string]string, arguments ...string) {
	t.Helper()
	directory := t.TempDir()
	for fileName, content := range files {
		requireNoError(t, os.WriteFile(filepath.Join(directory, fileName), []byte(strings.ReplaceAll(content, "DIRECTORY", directory)), 0o600))
	}
	var log strings.Builder
	command := exec.CommandContext(t.Context(), findProgram(t, name))
	for _, argument := range arguments {
		command.Args = append(command.Args, strings.ReplaceAll(argument, "DIRECTORY", directory))
	}
	command.Dir, command.Stdout, command.Stderr = directory, &log, &log
	command.Env = append(os.Environ(), "TMPDIR="+directory)
	requireNoError(t, command.Start())
	t.Cleanup(func() {
		_ = command.Wait() // The end of the test's context kills the program.
		if t.Failed() {
			t.Logf("end of the log of %s:\n%s", name, log.String()[max(0, log.Len()-4000):])
		}
	})
}

func findFreeAddress(t *testing.T) string {
	t.Helper()
	port, err := clustertest.FindFreeBasePort(1)
	requireNoError(t, err)
	return fmt.Sprintf("127.0.0.1:%d", port)
}

// sendRequest returns the status and the body of the response to a request of the tenant acme, or the error's text.
func sendRequest(t *testing.T, method, url, body string) string {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, url, strings.NewReader(body))
	requireNoError(t, err)
	request.Header.Set("X-Scope-OrgID", "acme")
	request.Header.Set("Content-Type", "application/json")
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	requireNoError(t, err)
	return fmt.Sprintf("status %d\n%s", response.StatusCode, content)
}

// waitForResponse polls url until the result of sendRequest contains expected, and returns that result.
func waitForResponse(t *testing.T, url, expected string) (response string) {
	t.Helper()
	waittest.WaitUntil(t, clustertest.StartTimeout, fmt.Sprintf("%s answers with %s", url, expected), func() bool {
		response = sendRequest(t, http.MethodGet, url, "")
		return strings.Contains(response, expected)
	})
	return response
}
