package test

import (
	"net/http"
	"strings"
	"testing"

	"ringlog/internal/localcluster"
)

func formatRuleGroup(name string) string {
	return "name: " + name + "\nrules:\n    - alert: " + name + "Alert\n      expr: sum by (app) (count_over_time({app=~\".+\"}[1h]))\n"
}

func TestRuleGroupsAreStoredEvaluatedAndDeleted(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	writer, reader := cluster.getClient(t, 0, "acme"), cluster.getClient(t, 1, "acme")
	const rulesPath, namespacePath = "/loki/api/v1/rules", "/api/prom/rules/team%2Fshop"
	get := func(path string) response { return reader.send(http.MethodGet, path, nil) }
	get(rulesPath).requireStatus(http.StatusNotFound, "no rule groups found")
	get("/api/prom/rules/test/test").requireStatus(http.StatusNotFound, "group does not exist")
	get("/prometheus/api/v1/rules").requireStatus(http.StatusOK, `"groups":[]`)

	writer.push(newStream(labels{"app": "cart"}, baseTime, "line"))
	// curl --data-binary sends this type.
	writer = writer.withHeader("Content-Type", "application/x-www-form-urlencoded")
	recordingGroup := "name: second\nrules: [{record: one, expr: vector(1)}]"
	for _, group := range []string{formatRuleGroup("first"), formatRuleGroup("second"), recordingGroup} {
		writer.send(http.MethodPost, namespacePath, []byte(group)).requireStatus(http.StatusAccepted, `"status":"success"`)
	}
	writer.send(http.MethodPost, namespacePath, []byte("name: first")).requireStatus(http.StatusBadRequest, "rules is empty")
	writer.send(http.MethodPost, namespacePath, make([]byte, 300_000)).requireStatus(http.StatusRequestEntityTooLarge)
	requireEqual(t, formatRuleGroup("first"), string(get(namespacePath+"/first").body))
	get(rulesPath).requireStatus(http.StatusOK, "team/shop:", "firstAlert", "record: one")
	requireEqual(t, get(rulesPath).body, get(namespacePath).body)

	waitForStatus := func(parameters, expected string) (body string) {
		waitUntil(t, "the rules have "+expected, func() bool {
			body = string(get("/prometheus/api/v1/rules?" + parameters).body)
			return strings.Contains(body, expected)
		})
		return body
	}
	waitForStatus("rule_group[]=first", `"labels":{"alertname":"firstAlert","app":"cart"},"annotations":{},"state":"firing"`)
	if body := waitForStatus("type=record", "has not set --remote-write-url"); strings.Contains(body, "first") {
		t.Errorf("type=record lists an alerting rule: %s", body)
	}
	writer.send(http.MethodDelete, namespacePath+"/first", nil).requireStatus(http.StatusAccepted)
	writer.send(http.MethodDelete, namespacePath+"/first", nil).requireStatus(http.StatusNotFound, "group does not exist")
	writer.send(http.MethodDelete, namespacePath, nil).requireStatus(http.StatusAccepted)
	get(namespacePath).requireStatus(http.StatusNotFound, "no rule groups found")
	waitForStatus("", `"groups":[]`)
}
