package test

import (
	"encoding/json"
	"net/http"
	"testing"

	"ringlog/internal/admin"
	"ringlog/internal/localcluster"
)

func TestTenantLimitsAndOperatorsStopQueries(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	client, operator := cluster.getClient(t, 0, "acme"), cluster.getClient(t, 1, "")
	client.push(newStream(labels{"app": "a"}, baseTime, numberLines("line ", 50_000)...))
	// Each line takes milliseconds.
	const slowQuery = `query={app="a"} | line_format "{{ range 10000 }}{{ end }}" |= "absent"`
	setLimits := func(limits string) {
		operator.send(http.MethodDelete, "/admin/tenants/acme", nil).requireStatus(http.StatusOK)
		operator.send(http.MethodPatch, "/admin/tenants/acme", []byte(limits)).requireStatus(http.StatusOK)
	}
	setLimits("max_query_bytes: 100kB")
	client.get("query_range", `query={app="a"} |= "absent"`).requireStatus(http.StatusBadRequest, "max_query_bytes")
	setLimits("query_timeout: 200ms")
	client.get("query_range", slowQuery).requireStatus(http.StatusGatewayTimeout, "timeout of 200ms")

	setLimits("max_concurrent_queries: 1")
	results := make(chan response, 2)
	for range cap(results) {
		go func() {
			received, _ := client.trySend(http.MethodGet, lokiAPIPath+"query_range?"+encodeParameters(slowQuery), nil)
			received.t = t
			results <- received
		}()
	}
	(<-results).requireStatus(http.StatusTooManyRequests, "max_concurrent_queries")
	var list admin.QueryList
	requireNoError(t, json.Unmarshal(operator.send(http.MethodGet, "/admin/queries", nil).requireStatus(http.StatusOK, "line_format").body, &list))
	requireEqual(t, []any{1, "acme", "node-0"}, []any{len(list.Queries), list.Queries[0].Tenant, string(list.Queries[0].Node)})
	operator.send(http.MethodDelete, "/admin/queries/"+list.Queries[0].ID, nil).requireStatus(http.StatusNoContent)
	(<-results).requireStatus(http.StatusConflict, "an operator canceled the query")
	operator.send(http.MethodDelete, "/admin/queries/"+list.Queries[0].ID, nil).requireStatus(http.StatusNotFound)

	requireSubstring(t, "msg=query tenant=acme actor=anonymous status=409", cluster.Nodes[0].ReadLogTail(100))
	requireSubstring(t, `method=PATCH url=/admin/tenants/acme body="query_timeout: 200ms" status=200`, cluster.Nodes[1].ReadLogTail(100))
}
