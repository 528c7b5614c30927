//go:build integration

package integration

import (
	"fmt"
	"io"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"ringlog/internal/localcluster"
	"ringlog/internal/localcluster/clustertest"
	"ringlog/internal/require"
	"ringlog/internal/wait/waittest"
)

const ruleGroup = `
name: checkout
interval: 1s
rules:
  - alert: FewErrors
    expr: sum by (pod) (count_over_time({app="checkout"} |= "error" [1h])) < 3
    for: 8s
    annotations: {summary: "{{ $labels.pod }} logged {{ $value }} errors"}
  - record: checkout:errors:count1h
    expr: sum(count_over_time({app="checkout"} |= "error" [1h]))
    labels: {team: shop}
`

// sendTenantRequest returns the status and the body of the response to a request of the tenant acme, or the error's text.
func sendTenantRequest(t *testing.T, method, url, body string) string {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, url, strings.NewReader(body))
	require.NoError(t, err)
	request.Header.Set("X-Scope-OrgID", "acme")
	request.Header.Set("Content-Type", "application/json")
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return fmt.Sprintf("status %d\n%s", response.StatusCode, content)
}

// sendUntilResponse repeats sendTenantRequest until its result contains expected, and returns that result.
func sendUntilResponse(t *testing.T, method, url, body, expected string) (response string) {
	t.Helper()
	defer func() {
		if t.Failed() {
			t.Logf("last response: %s", response)
		}
	}()
	waittest.WaitUntil(t, clustertest.StartTimeout, fmt.Sprintf("%s answers with %s", url, expected), func() bool {
		response = sendTenantRequest(t, method, url, body)
		return strings.Contains(response, expected)
	})
	return response
}

func parseTimeMember(t *testing.T, response, member string) time.Time {
	t.Helper()
	parsed, err := time.Parse(time.RFC3339, regexp.MustCompile(member + `":"([^"]+)`).FindStringSubmatch(response)[1])
	require.NoError(t, err)
	return parsed
}

func TestRulesReachAlertmanagerAndPrometheusThroughTheLossOfTheirNode(t *testing.T) {
	t.Parallel()
	waitForResponse := func(url, expected string) string { return sendUntilResponse(t, http.MethodGet, url, "", expected) }
	alertmanager, prometheus := clustertest.FindFreeAddress(t), clustertest.FindFreeAddress(t)
	startServer(t, "alertmanager", map[string]string{"config.yaml": "{route: {receiver: none}, receivers: [{name: none}]}"},
		"--config.file=config.yaml", "--storage.path=data", "--cluster.listen-address=", "--web.listen-address="+alertmanager)
	startServer(t, "prometheus", map[string]string{"config.yaml": "{}"},
		"--config.file=config.yaml", "--storage.tsdb.path=data", "--web.enable-remote-write-receiver", "--web.listen-address="+prometheus)
	nodes := clustertest.Start(t, localcluster.Config{NodeCount: 3, ServeArguments: []string{"--alertmanager-url=http://" + alertmanager}}).Nodes
	nodeURL := nodes[0].HTTPURL
	sendUntilResponse(t, http.MethodPatch, nodeURL+"/admin/tenants/acme", `{"remote_write_url":"http://`+prometheus+`/api/v1/write"}`, "status 200")
	pushAndWaitForSample := func(errorCount int) {
		body := fmt.Sprintf(`{"streams":[{"stream":{"app":"checkout","pod":"a"},"values":[["%d","error"]]}]}`, time.Now().UnixNano())
		sendUntilResponse(t, http.MethodPost, nodeURL+"/loki/api/v1/push", body, "status 204")
		query := url.QueryEscape(`checkout:errors:count1h{team="shop",tenant="acme"}`)
		waitForResponse("http://"+prometheus+"/api/v1/query?query="+query, fmt.Sprintf(`,"%d"]`, errorCount))
	}
	sendUntilResponse(t, http.MethodPost, nodeURL+"/loki/api/v1/rules/shop", ruleGroup, "status 202")
	pushAndWaitForSample(1)
	pending := waitForResponse(nodeURL+"/prometheus/api/v1/alerts", "FewErrors")
	activeTime := parseTimeMember(t, pending, "activeAt")

	var evaluators []*localcluster.Process
	waittest.WaitUntil(t, clustertest.StartTimeout, "one node evaluates the rules", func() bool {
		evaluators = slices.DeleteFunc(slices.Clone(nodes), func(node *localcluster.Process) bool {
			return strings.Contains(sendTenantRequest(t, http.MethodGet, node.HTTPURL+"/metrics", ""), "ringlog_ruler_tenants 0")
		})
		return len(evaluators) == 1
	})
	evaluators[0].Kill()
	nodeURL = nodes[(slices.Index(nodes, evaluators[0])+1)%len(nodes)].HTTPURL
	// Only the successor can have seen the second line.
	pushAndWaitForSample(2)
	alertsURL := "http://" + alertmanager + "/api/v2/alerts"
	for _, expected := range []string{`"summary":"a logged 2 errors"`, `"tenant":"acme"`} {
		waitForResponse(alertsURL, expected)
	}
	// A second evaluator, on a busy machine, may have seen the first line one evaluation earlier.
	for _, limit := range []struct {
		url, member string
		maxTime     time.Time
	}{{alertsURL, "startsAt", activeTime.Add(8 * time.Second)}, {nodeURL + "/prometheus/api/v1/alerts", "activeAt", activeTime}} {
		if actual := parseTimeMember(t, waitForResponse(limit.url, limit.member), limit.member); actual.After(limit.maxTime) {
			t.Errorf("expected %s of at most %s, actual %s", limit.member, limit.maxTime, actual)
		}
	}
	pushAndWaitForSample(3)
	waitForResponse(alertsURL, "status 200\n[]")

	// Without a staleness marker, Prometheus would return the ended series for 5 minutes.
	sendUntilResponse(t, http.MethodPost, nodeURL+"/loki/api/v1/rules/shop", strings.ReplaceAll(ruleGroup, `"error"`, `"absent"`), "status 202")
	waitForResponse("http://"+prometheus+"/api/v1/query?query=checkout:errors:count1h", `"result":[]`)
}
