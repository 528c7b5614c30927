//go:build integration

package integration

import (
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"ringlog/internal/localcluster"
	"ringlog/internal/localcluster/clustertest"
)

const ruleGroup = `
name: checkout
interval: 1s
rules:
  - alert: ManyErrors
    expr: sum by (pod) (count_over_time({app="checkout"} |= "error" [1h])) < 3
    for: 20s
    annotations: {summary: "{{ $labels.pod }} logged {{ $value }} errors"}
  - record: checkout:errors:count1h
    expr: sum(count_over_time({app="checkout"} |= "error" [1h]))
    labels: {team: shop}
`

func TestRulesReachAlertmanagerAndPrometheusThroughTheLossOfTheirNode(t *testing.T) {
	t.Parallel()
	alertmanager, prometheus := findFreeAddress(t), findFreeAddress(t)
	startProgram(t, "prometheus-alertmanager", map[string]string{"config.yaml": "{route: {receiver: none}, receivers: [{name: none}]}"},
		"--config.file=config.yaml", "--storage.path=data", "--cluster.listen-address=", "--web.listen-address="+alertmanager)
	startProgram(t, "prometheus", map[string]string{"config.yaml": "{}"},
		"--config.file=config.yaml", "--storage.tsdb.path=data", "--web.enable-remote-write-receiver", "--web.listen-address="+prometheus)
	nodes := clustertest.Start(t, localcluster.Config{NodeCount: 3, ServeArguments: []string{
		"--alertmanager-url=http://" + alertmanager, "--remote-write-url=http://" + prometheus + "/api/v1/write",
	}}).Nodes
	nodeURL := nodes[0].HTTPURL
	pushAndWaitForSample := func(errorCount int) {
		body := fmt.Sprintf(`{"streams":[{"stream":{"app":"checkout","pod":"a"},"values":[["%d","error"]]}]}`, time.Now().UnixNano())
		requireEqual(t, "status 204\n", sendRequest(t, http.MethodPost, nodeURL+"/loki/api/v1/push", body))
		query := url.QueryEscape(`checkout:errors:count1h{team="shop",tenant="acme"}`)
		waitForResponse(t, "http://"+prometheus+"/api/v1/query?query="+query, fmt.Sprintf(`,"%d"]`, errorCount))
	}
	if response := sendRequest(t, http.MethodPost, nodeURL+"/loki/api/v1/rules/shop", ruleGroup); !strings.HasPrefix(response, "status 202") {
		t.Fatal(response)
	}
	pushAndWaitForSample(1)
	pending := waitForResponse(t, nodeURL+"/prometheus/api/v1/alerts", "ManyErrors")
	activeTime := regexp.MustCompile(`"activeAt":"([^Z]+)Z"`).FindStringSubmatch(pending)[1]
	// This later evaluation shows that the alert has been stored.
	pushAndWaitForSample(2)

	evaluatorIndex := slices.IndexFunc(nodes, func(node *localcluster.Process) bool {
		return strings.Contains(sendRequest(t, http.MethodGet, node.HTTPURL+"/metrics", ""), "ringlog_ruler_tenants 1")
	})
	nodes[evaluatorIndex].Kill()
	nodeURL = nodes[(evaluatorIndex+1)%len(nodes)].HTTPURL
	alertsURL := "http://" + alertmanager + "/api/v2/alerts"
	for _, expected := range []string{`"summary":"a logged 2 errors"`, `"tenant":"acme"`, `"startsAt":"` + activeTime} {
		waitForResponse(t, alertsURL, expected)
	}
	waitForResponse(t, nodeURL+"/prometheus/api/v1/alerts", `"state":"firing","activeAt":"`+activeTime)
	pushAndWaitForSample(3)
	waitForResponse(t, alertsURL, "status 200\n[]")
}
