package test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"ringlog/internal/localcluster"
	"ringlog/internal/receipt"
)

// runClientCommand returns the combined output of ringlog, followed by its error.
func runClientCommand(t *testing.T, serverURL, tenant string, arguments ...string) string {
	t.Helper()
	output, err := exec.Command(getBinaryPath(t), append(arguments, "--url", serverURL, "--tenant", tenant, "--retry-timeout=0")...).CombinedOutput()
	if err != nil {
		return string(output) + err.Error()
	}
	return string(output)
}

func requireSubstring(t *testing.T, expected, actual string) {
	t.Helper()
	if !strings.Contains(actual, expected) {
		t.Fatalf("expected %q in %.2000q", expected, actual)
	}
}

// startFailingProxy returns the URL of a proxy of serverURL whose third request fails.
func startFailingProxy(t *testing.T, serverURL string, removesReceipts bool) string {
	target, err := url.Parse(serverURL)
	requireNoError(t, err)
	var requestCount atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if requestCount.Add(1) == 3 {
			writer.WriteHeader(http.StatusBadGateway)
			return
		}
		proxy := httputil.NewSingleHostReverseProxy(target)
		proxy.ModifyResponse = func(response *http.Response) error {
			if removesReceipts {
				response.Header.Del(receipt.Header)
			}
			return nil
		}
		proxy.ServeHTTP(writer, request)
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func TestInterruptedExportAndImportKeepEveryEntry(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	nodeURL, source := cluster.Nodes[0].HTTPURL, cluster.getClient(t, 0, "source")
	for index := range 20 {
		lines := append(numberLines(strings.Repeat("x", 200), 700), "", "same", "same", "größe\n\"\x00<b>\u2028")
		source.push(newStream(labels{"app": fmt.Sprint("a\"", index%3)}, baseTime.Add(time.Duration(index/2)), lines...))
	}
	source.sendJSONPush(fmt.Appendf(nil, `{"streams":[{"stream":{"app":"m"},"values":[["%[1]s","text",{"app":"x","a.b":"c","detected_level":"custom"}],
		["%[1]s","error",{"severity_number":"13"}]]}]}`, formatTime(baseTime))).requireStatus(http.StatusNoContent)
	const selector = `{app=~".+"}`
	path := filepath.Join(t.TempDir(), "export.jsonl")

	otherServerURL := startFailingProxy(t, nodeURL, true)
	export := func(arguments ...string) string {
		return runClientCommand(t, otherServerURL, "source", append([]string{"export", "--since=1h"}, arguments...)...)
	}
	requireSubstring(t, "repeat the command to continue", export(selector, path, "--page-size=3000"))
	info, err := os.Stat(path + ".partial")
	requireNoError(t, err)
	requireNoError(t, os.Truncate(path+".partial", info.Size()-1000))
	requireSubstring(t, "not an export of this query", export(`{app="m"}`, path))
	requireSubstring(t, "lines have the timestamp", export(selector, path, "--page-size=1000"))
	requireEqual(t, "Exported 14,082 lines\n", export(selector, path))
	requireSubstring(t, "must not exist", export(selector, path))

	_, advice, _ := strings.Cut(runClientCommand(t, startFailingProxy(t, nodeURL, false), "copy", "import", path), "--from-row ")
	readAll := func(tenant string) string {
		return runClientCommand(t, nodeURL, tenant, "query", selector, "--limit=0", "--direction=forward", "--output=json")
	}
	expected := readAll("source")
	requireEqual(t, 14_082, strings.Count(expected, "\n"))
	for _, firstRow := range []string{strings.Fields(advice)[0], "1"} {
		requireSubstring(t, "Imported", runClientCommand(t, nodeURL, "copy", "import", path, "--from-row", firstRow))
		requireEqual(t, expected, readAll("copy"))
	}
	requireSubstring(t, `row 1: expected "timestamp"`, runClientCommand(t, nodeURL, "copy", "import", writeTemporaryFile(t, "app.log", `{"msg":"a"}`)))
	requireSubstring(t, "FILE must not be -", export(selector, "-"))

	importWithFirstRow := func(timestamp string) string {
		row := `{"timestamp":"` + timestamp + `","labels":{"app":"a"},"line":""}` + "\n"
		return runClientCommand(t, nodeURL, "partial", "import", writeTemporaryFile(t, "rows.jsonl", row+expected))
	}
	requireSubstring(t, "row 1: the timestamp 2611-07-30T00:00:00Z is outside", importWithFirstRow("2611-07-30T00:00:00Z"))
	for range 2 {
		requireSubstring(t, "Imported 14,082 lines\nringlog: the server rejected 1 of the lines; first cause: timestamp 2001", importWithFirstRow("2001-01-01T00:00:00Z"))
		requireEqual(t, 14_082, strings.Count(readAll("partial"), "\n"))
	}
}

func TestCommandsListLabelsSeriesAndContext(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	cluster.getClient(t, 0, "acme").push(newStream(labels{"app": "a"}, baseTime, "1", "2"), newStream(labels{"app": "a"}, baseTime.Add(1), "3", "first match", "5"),
		newStream(labels{"app": "a"}, baseTime.Add(2), "6", "7", "8", "last match"), newStream(labels{"app": "a", "pod": "p"}, baseTime.Add(1), "other"))
	run := func(arguments ...string) string {
		return runClientCommand(t, cluster.Nodes[1].HTTPURL, "acme", arguments...)
	}
	requireEqual(t, "app\npod\nservice_name\n", run("labels"))
	requireEqual(t, "p\n", run("labels", "pod", "--selector", `{app="a"}`))
	requireEqual(t, "", run("labels", "pod", "--since=1m"))
	requireEqual(t, `{app="a", pod="p", service_name="a"}`+"\n", run("series", `{pod="p"}`))
	requireEqual(t, "2\n3\nfirst match\n5\n6\n--\n7\n8\nlast match\n", run("query", `{app="a"} |= "match"`, "-C2", "--direction=forward", "--output=raw"))
	requireEqual(t, "last match\n8\n", run("query", `{app="a"} |= "match"`, "-C1", "--limit=1", "--output=raw"))
}
