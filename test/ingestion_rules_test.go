package test

import (
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"ringlog/internal/ingestrules"
	"ringlog/internal/localcluster"
	"ringlog/internal/usage"
)

const testIngestionRules = `[{name: health, action: drop, query: '{service_name="shop"} |= "healthz"'},
  {name: cards, action: redact, query: '{}', pattern: '\b4[0-9]{15}\b', replacement: '<card>'}]`

// findTextInFiles returns the files of the nodes, and their logs, that have text in uncompressed form.
func (c testCluster) findTextInFiles(t *testing.T, text string) (paths []string) {
	for _, node := range c.Nodes {
		for _, root := range []string{node.DataDirectory, node.GetLogPath()} {
			requireNoError(t, filepath.WalkDir(root, func(path string, _ fs.DirEntry, _ error) error {
				// A node may remove a file meanwhile.
				if content, _ := os.ReadFile(path); strings.Contains(string(content), text) {
					paths = append(paths, path)
				}
				return nil
			}))
		}
	}
	return paths
}

// The last node is no distributor, so it forwards each push.
func TestIngestionRulesApplyToEveryFormatOnEveryNode(t *testing.T) {
	t.Parallel()
	const nodeCount, card = 4, "4111222233334444"
	cluster := startCluster(t, localcluster.Config{NodeCount: nodeCount - 1})
	cluster.addNodes(t, 1, "--roles=querier")
	cluster.runAdmin(t, "tenant", "set", "acme", "ingestion_rules=[{action: sample, query: '{}'}]").requireExit(1, "rule 1: ratio")
	cluster.runAdmin(t, "tenant", "set", "acme", "ingestion_rules="+testIngestionRules,
		"otlp_config={log_attributes: [{action: drop, attributes: [user.email]}]}").requireExit(0, `"replacement":"<card>"`)

	lines, shop := []string{"paid " + card, "paid 4" + card[:15], "GET /healthz"}, labels{"service_name": "shop"}
	for nodeIndex := range nodeCount {
		client := cluster.getClient(t, nodeIndex, "acme")
		client.push(newStream(shop, baseTime, lines...), newStream(labels{"service_name": "shop", "card": card}, baseTime, "label"))
		client.pushProtobufAt(baseTime, `{service_name="shop", format="protobuf"}`, lines...)
		for index, line := range lines {
			timestamp := baseTime.UnixNano() + int64(index) + 1
			document := fmt.Sprintf(`{"@timestamp":%d,"message":%q}`, timestamp, line)
			sendEvents := func(path, body string, expectedStatus int) {
				client.send(http.MethodPost, path+"?label=service_name=shop", []byte(body)).requireStatus(expectedStatus)
			}
			sendEvents("/ndjson", document, http.StatusNoContent)
			sendEvents("/single/_doc", document, http.StatusCreated)
			sendEvents("/bulk/_bulk", `{"index":{"_id":"`+card+"\"}}\n"+document+"\n", http.StatusOK)
			sendEvents("/services/collector/event", fmt.Sprintf(`{"time":%d,"event":%q,"fields":{"a":%q}}`, baseTime.Unix(), line, card), http.StatusOK)
			client.withHeader("Content-Type", "application/json").send(http.MethodPost, "/v1/logs", fmt.Appendf(nil,
				`{"resourceLogs":[{"resource":{"attributes":[{"key":"service.name","value":{"stringValue":"shop"}}]},"scopeLogs":[{"logRecords":[
				{"timeUnixNano":%d,"body":{"stringValue":%q},"attributes":[{"key":"user.email","value":{"stringValue":"x%sx"}}]}]}]}]}`,
				timestamp, line, card)).requireStatus(http.StatusOK)
		}
		refusal := client.send(http.MethodPost, "/ndjson", []byte("{"+card)).requireStatus(http.StatusBadRequest, "invalid JSON")
		requireEqual(t, false, strings.Contains(string(refusal.body), card[:6]))
	}
	const formatCount = 7
	checkStoredLines := func() {
		reader := cluster.getClient(t, 0, "acme")
		requireEqual(t, 2*formatCount+1, len(reader.queryLines(`{service_name="shop"}`)))
		requireEqual(t, fmt.Sprint(2*formatCount), reader.queryValue(`sum(count_over_time({service_name="shop"} |= "paid <card>" [2m]))`, baseTime.Add(1e9)))
		requireEqual(t, []string{"label"}, reader.queryLines(`{card="<card>"}`))
		requireEqual(t, true, len(cluster.findStoredText(t, "paid <card>")) > 0)
		for _, text := range []string{card, `GET /healthz`} {
			requireEqual(t, nil, append(cluster.findStoredText(t, text), cluster.findTextInFiles(t, text)...))
		}
	}
	checkStoredLines()
	cluster.flush(t, 0, 1, 2)
	cluster.compact(t, 0)
	checkStoredLines()

	effects := map[string]ingestrules.Effect{}
	for _, row := range decodeOutput[[]usage.Row](cluster.runAdminUntilSuccess(t, "usage", "--json")) {
		for name, effect := range row.RuleEffects {
			effects[name] = effects[name].Add(effect)
		}
	}
	// A hedged push may count on two nodes.
	requireEqual(t, []string{"cards", "health"}, slices.Sorted(maps.Keys(effects)))
	for name, expected := range map[string]int64{"health": nodeCount * formatCount, "cards": nodeCount * (2*formatCount + 1)} {
		if actual := effects[name].LineCount; actual < expected || actual > expected*(nodeCount+1)/nodeCount {
			t.Errorf("the usage counts %d lines for the rule %s, expected %d", actual, name, expected)
		}
	}
	cluster.runAdmin(t, "usage", "--no-sample").requireExit(0, "INGESTION RULE", "health")

	cluster.runAdmin(t, "tenant", "unset", "acme", "ingestion_rules").requireExit(0)
	client := cluster.getClient(t, nodeCount-1, "acme")
	client.get("/ingestion_rules/preview").requireStatus(http.StatusBadRequest, "the tenant has no ingestion_rules")
	client.get("/ingestion_rules/preview", "rules=[{action: drop}]").requireStatus(http.StatusBadRequest, "rule 1: query")
	client.push(newStream(shop, baseTime.Add(-1e9), lines...))
	cluster.runRinglog(t, "preview-ingestion", "--tenant=acme", "--since=24h", testIngestionRules).requireExit(0,
		"health: the query selects 1 lines (12 bytes); the rule drops 1 of the newest 1\n  - {service_name=\"shop\"} GET /healthz\n",
		"cards: the query selects 18 lines", "changes 2 of the newest 18", `+ {service_name="shop"} paid <card>`)
}

func TestResentPushWithAKeyAndNoTimestampGetsTheSameSample(t *testing.T) {
	t.Parallel()
	const pushCount = 24
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	cluster.runAdmin(t, "tenant", "set", "acme", "ingestion_rules=[{action: sample, query: '{}', ratio: 0.5}]").requireExit(0)
	var storedLines [][]string
	for nodeIndex := range cluster.Nodes {
		client := cluster.getClient(t, nodeIndex, "acme")
		for index := range pushCount {
			client.withHeader("Idempotency-Key", fmt.Sprint(index)).
				send(http.MethodPost, "/ndjson", fmt.Appendf(nil, `{"index":%d}`, index)).requireStatus(http.StatusNoContent)
		}
		storedLines = append(storedLines, client.queryLines(`{service_name="unknown_service"}`, "end="+formatTime(time.Now().Add(time.Minute))))
		requireEqual(t, storedLines[0], storedLines[nodeIndex])
	}
	requireEqual(t, true, len(storedLines[0]) > 0 && len(storedLines[0]) < pushCount)
}

func TestDailyLimitRefusesOnEveryNodeAndAfterARestart(t *testing.T) {
	t.Parallel()
	const lineBytes = 1000
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	cluster.runAdmin(t, "tenant", "set", "acme", "max_bytes_per_day=10KB", "ingestion_rules="+testIngestionRules).requireExit(0)
	cluster.getClient(t, 0, "acme").push(newStream(labels{"service_name": "shop"}, baseTime, strings.Repeat("healthz", 10*lineBytes)))
	acceptedCount := 0
	isRefused := func(nodeIndex int) bool {
		line := fmt.Sprintf("%*d", lineBytes, acceptedCount)
		received := cluster.getClient(t, nodeIndex, "acme").sendJSONPush(encodeJSONPush(newStream(labels{"app": "a"}, baseTime, line)))
		if received.statusCode == http.StatusNoContent {
			acceptedCount++
			return false
		}
		return received.statusCode == http.StatusTooManyRequests && strings.Contains(string(received.body), "(max_bytes_per_day) is 10000")
	}
	waitUntil(t, "a push is refused", func() bool { return isRefused(acceptedCount % len(cluster.Nodes)) })
	// A report that times out on a loaded machine admits a further push.
	if acceptedCount < 10 || acceptedCount > 12 {
		t.Errorf("%d pushes were accepted, expected 10", acceptedCount)
	}
	cluster.getClient(t, 0, "other").push(newStream(labels{"app": "a"}, baseTime, "line"))

	cluster.runAdminUntilSuccess(t, "usage")
	for _, node := range cluster.Nodes {
		node.Kill()
	}
	restartProcesses(t, cluster.Nodes...)
	countBeforeRestart := acceptedCount
	waitUntil(t, "a push is refused after the restart", func() bool { return isRefused(0) })
	if acceptedCount >= countBeforeRestart+10 {
		t.Errorf("%d pushes were accepted after the restart, expected none", acceptedCount-countBeforeRestart)
	}
	cluster.runAdmin(t, "tenant", "set", "acme", "max_bytes_per_day=1MB").requireExit(0)
	requireEqual(t, false, isRefused(1))
	requireEqual(t, acceptedCount, len(cluster.getClient(t, 2, "acme").queryLines(`{app="a"}`)))
}
