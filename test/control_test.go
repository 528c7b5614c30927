package test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"ringlog/internal/admin"
	"ringlog/internal/audit"
	"ringlog/internal/localcluster"
)

func (c testCluster) readNodeLog(t *testing.T, nodeIndex int) string {
	t.Helper()
	content, err := os.ReadFile(filepath.Join(c.Nodes[nodeIndex].DataDirectory, "ringlog.log"))
	requireNoError(t, err)
	return string(content)
}

func TestQueriesAreLimitedListedAndCanceledThroughOtherNodes(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3, ServeArguments: []string{"--slow-query-threshold=0s", "--query-timeout=10m"}})
	client, other := cluster.getClient(t, 2, "acme"), cluster.getClient(t, 2, "other")
	for _, owner := range []apiClient{client, other} {
		owner.push(newStream(labels{"app": "a"}, baseTime, numberLines("line", 20000)...))
	}
	cluster.runAdmin(t, "tenant", "set", "acme", "max_query_length=2h", "max_query_bytes=1000", "max_concurrent_queries=1").requireExit(0)
	const count = `query=sum(count_over_time({app="a"} |= "line" [2h]))`
	for _, refused := range [][]string{
		{"max_query_length", "query_range", `query={app="none"}`, "since=121m"},
		{"max_query_length", "series", `match[]={app="none"}`, "start=0"},
		{"max_query_length", "query", `query=rate({app="none"}[3h])`},
		{"max_query_bytes", "query", count},
		{"max_query_bytes", "query_range", `query={app="a"} |= "99"`, "since=2h", "allow_partial=true"},
	} {
		client.get(refused[1], refused[2:]...).requireStatus(http.StatusBadRequest, refused[0])
		other.get(refused[1], refused[2:]...).requireStatus(http.StatusOK)
	}
	client.get("tail", `query={app="none"}`, "since=3h").requireStatus(http.StatusBadRequest, "max_query_length")
	cluster.runAdmin(t, "tenant", "unset", "acme", "max_query_bytes").requireExit(0)
	client.get("labels").requireStatus(http.StatusOK, "app")

	// Each line takes milliseconds, so the query runs until it is canceled.
	const slowQuery = `{app="a"} | line_format "{{ repeat 5000 __line__ }}" |~ "(\\w*[a-z]){60}\\W"`
	token, result := client.createToken("acme", "read"), make(chan response, 1)
	go func() {
		answer, _ := cluster.getClient(t, 1, "").withToken(token).trySend(http.MethodGet, lokiAPIPath+"query_range?"+encodeParameters("query="+slowQuery, "since=2h"), nil)
		result <- answer
	}()
	var list admin.QueryList
	waitUntil(t, "the query is listed", func() bool {
		list = decodeOutput[admin.QueryList](cluster.runAdmin(t, "query", "list", "--tenant", "acme", "--json"))
		return len(list.Queries) == 1
	})
	id := list.Queries[0].ID
	cluster.runAdmin(t, "query", "list").requireExit(0, id, "token:"+token.ID, "repeat 5000")
	requireEqual(t, 0, len(decodeOutput[admin.QueryList](cluster.runAdmin(t, "query", "list", "--tenant", "other", "--json")).Queries))
	waitUntil(t, "a second query is refused", func() bool { return strings.Contains(string(client.get("labels").body), "max_concurrent_queries") })
	other.get("labels").requireStatus(http.StatusOK)

	cluster.runAdmin(t, "query", "cancel", id).requireExit(0)
	(<-result).requireStatus(http.StatusConflict, "an operator canceled")
	waitUntil(t, "the next query is admitted", func() bool { return strings.Contains(string(client.get("labels").body), "success") })
	cluster.runAdmin(t, "query", "cancel", id).requireExit(1, "not running")
	cluster.runAdmin(t, "query", "cancel", "7").requireExit(1, "not a query ID")
	requireEqual(t, true, strings.Contains(cluster.readNodeLog(t, 0)+cluster.readNodeLog(t, 1)+cluster.readNodeLog(t, 2), fmt.Sprintf(`msg="slow query" id=%s tenant=acme actor=token:%s status=409`, id, token.ID)))
	cluster.Nodes[2].Kill()
	cluster.runAdmin(t, "query", "list").requireExit(0, "did not answer: [node-2]")
}

func TestTokensExpireAndChangesAreAudited(t *testing.T) {
	t.Parallel()
	const fileCredential = "operator-token-from-file"
	arguments := []string{"--auth=token", "--log-level=error", "--operator-token-file", writeTemporaryFile(t, "token", fileCredential)}
	cluster := startCluster(t, localcluster.Config{NodeCount: 3, ServeArguments: arguments})
	anonymous := cluster.getClient(t, 1, "")
	operator := anonymous.withToken(testToken{Credential: fileCredential}).createToken("", "operator")
	runAdmin := func(arguments ...string) adminResult {
		return cluster.runAdmin(t, append(arguments, "--token="+operator.Credential)...)
	}
	createToken := func(arguments ...string) testToken {
		return decodeOutput[testToken](runAdmin(append([]string{"token", "create", "--json"}, arguments...)...))
	}
	scraper, owner := createToken("--scope=metrics"), createToken("--tenant=acme", "--scope=read,delete", "--expires=1h")
	anonymous.withToken(scraper).send(http.MethodGet, "/metrics", nil).requireStatus(http.StatusOK, "ringlog_")
	anonymous.withToken(operator).send(http.MethodGet, "/metrics", nil).requireStatus(http.StatusOK)
	for _, path := range []string{"/admin/tokens", "/admin/audit", "/admin/queries", "/admin/usage/baselines", "/debug/pprof/heap", lokiAPIPath + "labels"} {
		anonymous.withToken(scraper).send(http.MethodGet, path, nil).requireStatus(http.StatusForbidden)
	}
	anonymous.withToken(owner).send(http.MethodDelete, "/admin/queries/node-0.1", nil).requireStatus(http.StatusForbidden)
	runAdmin("token", "create", "--scope=metrics", "--expires=2001-01-01T00:00:00Z").requireExit(1, "future")

	deletion := lokiAPIPath + "delete?" + encodeParameters(`query={app="`+secretText+`"}`, "start=0", "end=1")
	anonymous.withToken(owner).send(http.MethodPost, deletion, nil).requireStatus(http.StatusNoContent)
	runAdmin("tenant", "set", "acme", "alertmanager_url=http://user:"+secretText+"@127.0.0.1:1").requireExit(0)
	runAdmin("tenant", "delete", "acme").requireExit(1)
	runAdmin("token", "revoke", owner.ID).requireExit(0)
	expected := []string{
		"token:" + operator.ID + " POST /admin/tokens 200", "token:" + owner.ID + " POST /loki/api/v1/delete 200",
		"token:" + operator.ID + " PATCH /admin/tenants/acme?confirm=false 200", "token:" + operator.ID + " POST /admin/tenants/acme/delete 409",
		"token:" + operator.ID + " DELETE /admin/tokens/" + owner.ID + " 200",
	}
	requireEntries := func() {
		t.Helper()
		var listing audit.Listing
		waitUntil(t, "every node has saved its entries", func() bool {
			listing = decodeOutput[audit.Listing](runAdmin("audit", "--tenant=acme", "--since=1h", "--json"))
			return listing.UnreachableNodes == nil
		})
		var actual []string
		for _, entry := range listing.Entries {
			actual = append(actual, fmt.Sprint(entry.Actor, " ", entry.Action, " ", entry.Status))
		}
		requireEqual(t, expected, actual)
	}
	requireEntries()
	texts := runAdmin("audit").requireExit(0, "operator-token-file", scraper.ID, "alertmanager_url").stdout + cluster.readNodeLog(t, 0) + cluster.readNodeLog(t, 1)
	requireEqual(t, len(expected)+2, strings.Count(texts, "msg=audit"))
	requireEqual(t, false, strings.Contains(texts, secretText) || strings.Contains(texts, owner.Credential) || strings.Contains(texts, fileCredential))
	cluster.Nodes[0].Kill()
	restartProcesses(t, cluster.Nodes[0])
	requireEntries()

	expiring := anonymous.withToken(createToken("--scope=metrics", "--expires=5s"))
	waitUntil(t, "the token has expired", func() bool {
		return strings.Contains(string(expiring.send(http.MethodGet, "/admin/ring", nil).body), "expired at")
	})
	expiring.send(http.MethodGet, "/metrics", nil).requireStatus(http.StatusUnauthorized, "expired at")
}
