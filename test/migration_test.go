package test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"ringlog/internal/client"
	"ringlog/internal/localcluster"
	"ringlog/internal/model"
)

// startFailingProxy returns the URL of a proxy that loses each response from the one with failingNumber on.
func startFailingProxy(t *testing.T, targetURL string, failingNumber int64) string {
	target, err := url.Parse(targetURL)
	requireNoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	var responseCount atomic.Int64
	proxy.ModifyResponse = func(response *http.Response) error {
		if responseCount.Add(1) >= failingNumber {
			response.StatusCode = http.StatusBadGateway
		}
		return nil
	}
	server := httptest.NewServer(proxy)
	t.Cleanup(server.Close)
	return server.URL
}

func TestExportAndImportRoundTripIsIdentical(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	var batch client.Batch
	start := baseTime.UnixNano()
	batch.StartStream([]byte(`{app="old"}`))
	batch.AddEntry(start-int64(72*time.Hour), []byte("three days ago"))
	batch.StartStream([]byte(`{app="a\"\n", detected_level="AUDIT"}`))
	batch.AddEntry(start+1, []byte("\xff\x00\r\n\u2028😀\\"), model.Label{Name: "app", Value: "\xfe"}, model.Label{Name: "trace_id", Value: "7"})
	batch.AddEntry(start+2, nil)
	batch.StartStream([]byte(`{app="levels"}`))
	for index, level := range []string{"unknown", "debug", "custom"} {
		batch.AddEntry(start+int64(index), []byte("level=error"), model.Label{Name: "detected_level", Value: level})
	}
	// Several pushes of the import have the same content.
	batch.StartStream([]byte(`{app="repeats"}`))
	for range 3000 {
		batch.AddEntry(start+1e9, []byte(strings.Repeat("same ", 200)))
	}
	for index := range 3000 {
		batch.AddEntry(start+2e9+int64(index/7), fmt.Append(nil, "frame ", index%7))
	}
	source, err := client.New(client.Config{URL: cluster.Nodes[0].HTTPURL, Tenant: "source"})
	requireNoError(t, err)
	requireNoError(t, source.Push(t.Context(), batch.Encode(), ""))

	directory := t.TempDir()
	runExport := func(tenant string, arguments ...string) adminResult {
		return cluster.runRinglog(t, append([]string{"export", `{app=~"(?s).+"}`, filepath.Join(directory, tenant), "--since=7d", "--tenant", tenant}, arguments...)...)
	}
	exportRows := func(tenant string) []string {
		runExport(tenant).requireExit(0, "exported 6,006 lines; the count is verified\n")
		content, err := os.ReadFile(filepath.Join(directory, tenant))
		requireNoError(t, err)
		return strings.Split(string(content), "\n")[1:]
	}
	expected := exportRows("source")
	if text := strings.Join(expected[:6], "\n"); !strings.Contains(text, "\xff") || !strings.Contains(text, "\xfe") {
		t.Fatalf("the export lacks the bytes that are not UTF-8:\n%s", text)
	}
	runImport := func(arguments ...string) adminResult {
		return cluster.runRinglog(t, append([]string{"import", filepath.Join(directory, "source"), "--tenant=copy"}, arguments...)...)
	}
	failure := runImport("--retry-timeout=0s", "--url", startFailingProxy(t, cluster.Nodes[1].HTTPURL, 2)).requireExit(1, "--from-row")
	runImport("--from-row", regexp.MustCompile(`--from-row (\d+)`).FindStringSubmatch(failure.stderr)[1]).requireExit(0, "imported 6,006 lines; the count is verified\n")
	cluster.flush(t)
	runImport().requireExit(0, "imported 6,006 lines; the count is verified\n")
	requireEqual(t, expected, exportRows("copy"))
	requireEqual(t, cluster.getClient(t, 0, "source").queryStreams(`{app=~"(?s).+"}`, "limit=9000"), cluster.getClient(t, 2, "copy").queryStreams(`{app=~"(?s).+"}`, "limit=9000"))

	// An agent has sent some of the lines to both systems.
	cluster.getClient(t, 0, "agent").pushProtobufAt(baseTime.Add(1), `{app="a"}`, "level=warn 1", "2", "3")
	cluster.getClient(t, 0, "both").pushProtobufAt(baseTime.Add(1), `{app="a"}`, "level=warn 1", "2")
	runExport("agent").requireExit(0)
	cluster.runRinglog(t, "import", filepath.Join(directory, "agent"), "--tenant=both").requireExit(0, "imported 3 lines; the count is verified\n")

	cluster.runAdmin(t, "tenant", "set", "brief", "retention=1d", "--confirm").requireExit(0)
	runImport("--tenant=brief").requireExit(1, "rejected 1 of 6006 lines")
}

func TestCommandsListLabelsAndPrintContext(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	writer := cluster.getClient(t, 0, "default")
	lines := strings.Fields("a b c HIT HIT d e f g HIT h i j k l HIT m HIT n o p")
	expected := strings.Fields("b c HIT HIT d e f g HIT h i -- k l HIT m HIT n o")
	for _, tieCount := range []int{1, 2, 7, 30} {
		app := fmt.Sprint(tieCount)
		streams := []stream{newStream(labels{"app": app, "pod": "other"}, baseTime.Add(4), "another stream")}
		for index, line := range lines {
			streams = append(streams, newStream(labels{"app": app}, baseTime.Add(time.Duration(index/tieCount)), line))
		}
		writer.push(streams...)
		for _, direction := range []string{"forward", "backward"} {
			output := cluster.runRinglog(t, "query", `{app="`+app+`"} |= "HIT" | json`, "-C2", "-oraw", "--direction", direction).requireExit(0).stdout
			requireEqual(t, expected, strings.Fields(output))
			slices.Reverse(expected)
		}
	}
	cluster.runRinglog(t, "query", `{app="1"} | line_format "x"`, "-C2").requireExit(1, "cannot print context")
	requireEqual(t, "app\npod\nservice_name\n", cluster.runRinglog(t, "labels").stdout)
	requireEqual(t, "1\n2\n", cluster.runRinglog(t, "labels", "app", "--selector", `{app=~"1|2"}`).stdout)
	requireEqual(t, `{app="7", pod="other", service_name="7"}`+"\n", cluster.runRinglog(t, "series", `{app="7", pod!=""}`).stdout)
	requireEqual(t, "", cluster.runRinglog(t, "series", "--to=1d").requireExit(0).stdout)
	cluster.runRinglog(t, "query", `{app="1"}`, "-n1", "-ocsv").requireExit(0, "timestamp,labels,line,fields\n", `,"{app=""1"", service_name=""1""}",p,`)
}
