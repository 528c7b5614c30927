package test

import (
	"net/http"
	"testing"
	"time"

	"ringlog/internal/localcluster"
)

func TestTenantIsSuspendedResumedAndDeleted(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	client, other := cluster.getClient(t, 1, "acme"), cluster.getClient(t, 1, "acme2")
	tokenClient, otherTokenClient := client.withToken(client.createToken("acme", "read")), other.withToken(client.createToken("acme2", "read"))
	cluster.runAdmin(t, "tenant", "set", "acme", "retention=90d").requireExit(0)
	client.push(newStream(labels{"app": secretText}, baseTime.Add(-60*24*time.Hour), secretText))
	cluster.compact(t, 0)
	future := time.Now().Add(5 * time.Minute)
	client.push(newStream(labels{"app": secretText}, baseTime, secretText), newStream(labels{"app": "a"}, future, secretText))
	other.push(newStream(labels{"app": "a"}, baseTime, "kept"))
	for _, owner := range []apiClient{client, other} {
		owner.send(http.MethodPost, lokiAPIPath+"rules/namespace", []byte(formatRuleGroup("group"))).requireStatus(http.StatusAccepted)
	}
	queryAll := func() []string {
		return client.queryLines(`{app=~".+"}`, "start=1", "end="+formatTime(future.Add(time.Hour)))
	}
	requireRefusals := func(state string) {
		t.Helper()
		for index := range cluster.Nodes {
			refused := cluster.getClient(t, index, "acme")
			refused.get("labels").requireStatus(http.StatusForbidden, state)
			refused.sendJSONPush(encodeJSONPush(newStream(labels{"app": "a"}, baseTime, "refused"))).requireStatus(http.StatusForbidden, state)
		}
		requireEqual(t, []string{"kept"}, otherTokenClient.queryLines(`{app="a"}`))
	}

	cluster.runAdmin(t, "tenant", "suspend", "acme").requireExit(0, "is suspended")
	requireRefusals("is suspended")
	tokenClient.get("labels").requireStatus(http.StatusForbidden)
	cluster.runAdmin(t, "tenant", "resume", "acme").requireExit(0, "is active")
	cluster.runAdmin(t, "tenant", "delete", "acme").requireExit(1, "--confirm")
	requireEqual(t, 3, len(queryAll()))

	cluster.runAdmin(t, "tenant", "delete", "acme", "--confirm", "--wait").requireExit(0, "is deleted", "processed")
	requireEqual(t, nil, cluster.findStoredText(t, secretText))
	requireRefusals("is deleted")

	cluster.runAdmin(t, "tenant", "resume", "acme").requireExit(0)
	tokenClient.get("labels").requireStatus(http.StatusUnauthorized)
	client.get("rules").requireStatus(http.StatusNotFound)
	other.get("rules").requireStatus(http.StatusOK)
	client.get("drilldown-limits").requireStatus(http.StatusOK, `"30d"`)
	// The deletion still applies to earlier timestamps, so an acknowledged backlog would be lost.
	client.sendJSONPush(encodeJSONPush(newStream(labels{"app": "a"}, baseTime, "backlog"))).requireStatus(http.StatusBadRequest, "a delete request")
	client.push(newStream(labels{"app": "a"}, time.Now(), "new"))
	cluster.compact(t, 0)
	requireEqual(t, []string{"new"}, queryAll())
	requireEqual(t, nil, cluster.verifyBucket(t).Problems)
}
