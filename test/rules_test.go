package test

import (
	"net/http"
	"os/exec"
	"strings"
	"testing"
	"time"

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

func TestRulesAreReplayedAndSurviveBackupAndRestore(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	client := cluster.getClient(t, 0, "acme")
	oldTime := baseTime.Add(-72 * time.Hour).Truncate(time.Minute).UTC()
	client.push(newStream(labels{"app": "old"}, oldTime, "line"), newStream(labels{"app": "cart"}, baseTime, "line"))
	client.send(http.MethodPost, lokiAPIPath+"rules/shop", []byte(formatRuleGroup("first"))).requireStatus(http.StatusAccepted)
	output, err := exec.CommandContext(t.Context(), getBinaryPath(t),
		"rules", "test", "--since", "7d", "--tenant", "acme", "--url", cluster.Nodes[0].HTTPURL).CombinedOutput()
	for _, expected := range []string{
		"2 firings", oldTime.Format(time.RFC3339) + "  " + oldTime.Add(time.Hour).Format(time.RFC3339) + `  {alertname="firstAlert", app="old"}`,
		`still firing          {alertname="firstAlert", app="cart"}`,
	} {
		if err != nil || !strings.Contains(string(output), expected) {
			t.Fatalf("expected %q, actual error %v and output:\n%s", expected, err, output)
		}
	}

	restored := cluster.restoreFromBackup(t)
	client = restored.getClient(t, 1, "acme")
	waitUntil(t, "the restored rule fires", func() bool {
		return strings.Contains(string(client.send(http.MethodGet, "/prometheus/api/v1/alerts", nil).body), `"state":"firing"`)
	})
	requireEqual(t, formatRuleGroup("first"), string(client.get("rules/shop/first").body))
	requireEqual(t, nil, restored.verifyBucket(t).Problems)
	requireEqual(t, 1, len(listKeys(t, restored.openBucket(t), "rules/delivery-hold")))
	restored.runAdmin(t, "rules", "confirm").requireExit(0)
	requireEqual(t, 0, len(listKeys(t, restored.openBucket(t), "rules/delivery-hold")))
	client.send(http.MethodDelete, "/admin/tenants/acme/rules", nil).requireStatus(http.StatusAccepted)
	client.get("rules").requireStatus(http.StatusNotFound)
}

func TestSweepRemovesALateUploadOfAlerts(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	cluster.runAdmin(t, "tenant", "delete", "acme", "--confirm", "--wait").requireExit(0)
	store := cluster.openBucket(t)
	requireNoError(t, store.Put(t.Context(), "rules/alerts/acme/late", []byte(secretText)))
	cluster.compact(t, 0)
	requireEqual(t, 0, len(listKeys(t, store, "rules/alerts/")))
}

func TestResponsesHideTheSecretsOfReceivers(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	cluster.runAdmin(t, "tenant", "set", "acme", "alertmanager_url=http://"+secretText+"@receiver.invalid?token="+secretText).requireExit(0)
	for _, path := range []string{"/admin/tenants", "/admin/tenants/acme"} {
		body := cluster.getClient(t, 0, "").send(http.MethodGet, path, nil).requireStatus(http.StatusOK, "receiver.invalid").body
		requireEqual(t, false, strings.Contains(string(body), secretText))
	}
}

// restoreFromBackup makes a backup, and starts a cluster on its restored copy.
func (c testCluster) restoreFromBackup(t *testing.T) testCluster {
	t.Helper()
	backups, restored := c.getPrefix("backups"), c.getPrefix("restored")
	c.runAdmin(t, "backup", "--to", backups.URL, "--bucket-credentials-file", c.CredentialsFile).requireExit(0)
	c.runAdmin(t, "restore", "--from", backups.URL, "--bucket", restored.URL, "--bucket-credentials-file", c.CredentialsFile).requireExit(0)
	return startOnBucket(t, restored)
}
