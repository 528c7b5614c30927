package test

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"ringlog/internal/localcluster"
	"ringlog/internal/node"
)

const labelPolicyHeader = "X-Prom-Label-Policy"

// policyCase is a restriction of the tenant "shared", and an independent statement of its meaning.
type policyCase struct {
	tokenSelectors, headerSelectors []string
	isPermitted                     func(stream labels) bool
}

var policyCases = []policyCase{
	{[]string{`{team="red"}`}, nil, func(s labels) bool { return s["team"] == "red" }},
	{
		nil,
		[]string{`{team="red"}`, `{team="blue"}`},
		func(s labels) bool { return s["team"] == "red" || s["team"] == "blue" },
	},
	{nil, []string{`{team!="red", service_name!~"pay.+"}`}, func(s labels) bool {
		return s["team"] != "red" && s["service_name"] != "payroll"
	}},
	{[]string{`{team="red", env="prod"}`, `{service_name="cart"}`}, nil, func(s labels) bool {
		return s["team"] == "red" && s["env"] == "prod" || s["service_name"] == "cart"
	}},
	{[]string{`{team=""}`, `{env="dev"}`}, []string{`{service_name="web"}`, `{team=~"b.*"}`}, func(s labels) bool {
		return (s["team"] == "" || s["env"] == "dev") && (s["service_name"] == "web" || s["team"] == "blue")
	}},
}

var (
	policyLogQueries = []string{
		`{service_name=~".+"}`,
		`{service_name="payroll"} |= "request"`,
		`{team="green"}`,
		`{env="prod"} | team="red"`,
		`{env=~".+"} | logfmt | detected_level="error" | label_format team="red"`,
		`{env="dev"} | line_format "{{now.Year}}"`,
	}
	policyMetricQueries = []string{
		`sum by (service_name, detected_level) (count_over_time({service_name=~".+"}[10m]))`,
		`bytes_over_time({env=~".+"} |= "request" [10m])`,
		`absent_over_time({service_name="payroll", team="green"}[10m])`,
		`sum by (team) (sum_over_time({env="prod"} | logfmt | unwrap size [10m])) or ` +
			`label_replace(topk(100, rate({env="dev"}[10m])), "copy", "$1", "team", "(.*)")`,
	}
	policySelectors = []string{"", `{service_name=~".+"}`, `{service_name="payroll"}`, `{env="prod"} |= "request"`}
)

// listPolicyRequests returns the parameters of the requests to endpoint, or nil if it must refuse a restricted request.
func listPolicyRequests(endpoint string) (requests [][]string) {
	addQueries := func(queries []string, parameters ...string) {
		for _, query := range queries {
			requests = append(requests, append([]string{"query=" + query}, parameters...))
		}
	}
	switch endpoint {
	case "query_range":
		addQueries(slices.Concat(policyLogQueries, policyMetricQueries), "limit=5000")
		addQueries(policyLogQueries, "limit=7", "direction=forward")
	case "query", "format_query":
		addQueries(policyMetricQueries)
	case "labels", "label", "label/{name}/values":
		addQueries(policySelectors[:3])
	case "series":
		requests = [][]string{nil, {`match[]={env="dev"}`, `match={team="green"}`}}
	case "index/stats", "detected_labels":
		addQueries(policySelectors)
	case "index/volume", "index/volume_range":
		addQueries(policySelectors)
		addQueries(policySelectors, "targetLabels=team,env")
		addQueries(policySelectors, "aggregateBy=labels")
	case "detected_fields", "detected_field/{name}/values", "patterns":
		addQueries(policyLogQueries[:3])
	case "drilldown-limits":
		requests = [][]string{nil}
	}
	return requests
}

// generatePolicyStreams returns streams of which each has a label, a field and lines of its own. Their lines and
// metadata claim the team red, which must permit nothing.
func generatePolicyStreams(random *rand.Rand, round int) (streams []map[string]any) {
	for index := range 24 {
		streamLabels := labels{
			"service_name": []string{"cart", "payroll", "web"}[index%3], "env": []string{"prod", "dev"}[random.IntN(2)],
			"team": []string{"red", "blue", "green", ""}[index/3%4], fmt.Sprint("only", index): "yes",
		}
		maps.DeleteFunc(streamLabels, func(_, value string) bool { return value == "" })
		var values [][]any
		for range 1 + random.IntN(8) {
			line := fmt.Sprintf("level=%s request team=red size=%d field%d=%d",
				[]string{"info", "error"}[random.IntN(2)], random.IntN(1000), index, round)
			values = append(
				values,
				[]any{formatTime(baseTime.Add(time.Duration(random.Int64N(int64(time.Minute))))), line,
					labels{"team": "red"}},
			)
		}
		streams = append(streams, map[string]any{"stream": streamLabels, "values": values})
	}
	return streams
}

func (c apiClient) withLabelPolicy(tenant string, selectors ...string) apiClient {
	c.header = c.header.Clone()
	for _, selector := range selectors {
		c.header.Add(labelPolicyHeader, tenant+":"+url.PathEscape(selector))
	}
	return c
}

// readComparablePages returns the bodies of the first pages of a read, without the members that describe the storage.
func (c apiClient) readComparablePages(method, path string, parameters []string) (pages []map[string]any) {
	c.t.Helper()
	end := formatTime(baseTime.Add(2 * time.Minute))
	parameters = append(
		[]string{"start=" + formatTime(baseTime), "end=" + end, "time=" + end, "step=30"},
		parameters...)
	for cursor := ""; len(pages) == 0 || cursor != "" && len(pages) < 3; {
		target, body := path+"?"+encodeParameters(append(parameters, "cursor="+cursor)...), ""
		if method == http.MethodPost {
			target, body, _ = strings.Cut(target, "?")
		}
		received := c.withHeader("Content-Type", "application/x-www-form-urlencoded").send(method, target, []byte(body))
		var page map[string]any
		requireNoError(c.t, json.Unmarshal(received.requireStatus(http.StatusOK).body, &page))
		data, _ := page["data"].(map[string]any)
		delete(data, "stats")
		delete(page, "chunks")
		delete(page, "tenant")
		pages, cursor = append(pages, page), received.header.Get("X-Ringlog-Cursor")
	}
	return pages
}

// policyReader is one policyCase on a running cluster. reference reads the tenant that has only the permitted streams.
type policyReader struct {
	policyCase
	restricted, reference apiClient
	token                 testToken
	tail                  *tailConnection
	lines                 []string
}

func (r *policyReader) compareEndpoints(t *testing.T, unrestricted apiClient, random *rand.Rand) {
	for _, route := range node.ListRoutes() {
		method, path, _ := strings.Cut(route, " ")
		requests := listPolicyRequests(strings.TrimPrefix(path, lokiAPIPath))
		for _, parameters := range requests {
			// Each reader, stage and method gets a random quarter of the requests.
			if len(requests) > 2 && random.IntN(4) > 0 {
				continue
			}
			path := strings.NewReplacer("label/{name}", "label/"+[]string{"team", "service_name"}[random.IntN(2)],
				"field/{name}", "field/size").Replace(path)
			// The unrestricted reader fills the caches first, and must not get the restricted result from them
			// afterwards.
			complete := unrestricted.readComparablePages(method, path, parameters)
			t.Logf("%s %s %q under %q and %q", method, path, parameters, r.tokenSelectors, r.headerSelectors)
			requireEqual(t, r.reference.readComparablePages(method, path, parameters),
				r.restricted.readComparablePages(method, path, parameters))
			requireEqual(t, complete, unrestricted.readComparablePages(method, path, parameters))
		}
	}
	backlog := r.restricted.openTail(`{service_name=~".+"}`, "limit=5000")
	backlog.requireLines(r.lines...)
	requireNoError(t, backlog.connection.CloseNow())
}

func TestRestrictedReaderSeesATenantWithOnlyItsStreams(t *testing.T) {
	t.Parallel()
	cluster, random := startCluster(t, localcluster.Config{NodeCount: 3}), rand.New(rand.NewPCG(1, 2))
	var readers []*policyReader
	for index, testCase := range policyCases {
		reader := &policyReader{
			policyCase: testCase, reference: cluster.getClient(t, 0, fmt.Sprint("subset", index)),
			restricted: cluster.getClient(t, index%3, "shared").withLabelPolicy("shared", testCase.headerSelectors...),
		}
		if testCase.tokenSelectors != nil {
			arguments := []string{"token", "create", "--json", "--tenant=shared", "--scope=read"}
			for _, selector := range testCase.tokenSelectors {
				arguments = append(arguments, "--selector", selector)
			}
			reader.token = decodeOutput[testToken](cluster.runAdmin(t, arguments...))
			reader.restricted = reader.restricted.withToken(reader.token)
		}
		reader.tail, readers = reader.restricted.openTail(`{service_name=~".+"}`), append(readers, reader)
	}
	shared := cluster.getClient(t, 0, "shared")
	pushStreams := func(client apiClient, streams []map[string]any) {
		body, err := json.Marshal(map[string]any{"streams": streams})
		requireNoError(t, err)
		client.sendJSONPush(body).requireStatus(http.StatusNoContent)
	}
	// After the last round, the lines are in tenant objects, in level-0 objects and in records.
	moves := []func(){func() { cluster.flush(t); cluster.compact(t, 0) }, func() { cluster.flush(t) }, func() {}}
	for round, moveLines := range moves {
		streams := generatePolicyStreams(random, round)
		pushStreams(shared, streams)
		for _, reader := range readers {
			permitted := slices.DeleteFunc(slices.Clone(streams),
				func(s map[string]any) bool { return !reader.isPermitted(s["stream"].(labels)) })
			pushStreams(reader.reference, permitted)
			previousCount := len(reader.lines)
			for _, permittedStream := range permitted {
				for _, value := range permittedStream["values"].([][]any) {
					reader.lines = append(reader.lines, value[1].(string))
				}
			}
			reader.tail.requireLines(reader.lines[previousCount:]...)
		}
		if moveLines(); round != 1 {
			for _, reader := range readers {
				reader.compareEndpoints(t, shared, random)
			}
		}
	}

	reader, directory := readers[3], t.TempDir()
	cluster.runRinglog(t, "export", `{service_name=~".+"}`, filepath.Join(directory, "export"), "--since=1h",
		"--token", reader.token.Credential).
		requireExit(0)
	cluster.runRinglog(t, "import", filepath.Join(directory, "export"), "--tenant=imported").requireExit(0)
	requireEqual(t, reader.reference.queryLines(`{service_name=~".+"}`),
		cluster.getClient(t, 0, "imported").queryLines(`{service_name=~".+"}`))
}

func TestEndpointsThatCannotBeRestrictedRefuse(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	arguments := []string{"token", "create", "--json", "--tenant=acme", "--selector", `{team="red"}`}
	anonymous, token := cluster.getClient(t, 0, "acme"), decodeOutput[testToken](
		cluster.runAdmin(t, append(arguments, "--scope=read")...),
	)
	cluster.runAdmin(t, "token", "list").requireExit(0, `{team="red"}`)
	cluster.runAdmin(t, "audit").requireExit(0, `selectors=[{team="red"}]`)
	cluster.runAdmin(t, append(arguments, "--scope=read,write")...).requireExit(1, "can have only read and tokens")
	cluster.runAdmin(t, append(arguments, "--scope=read", "--selector=team=red")...).
		requireExit(1, "expected a stream selector")
	cluster.runAdmin(t, append(arguments, "--scope=read", "--selector=")...).
		requireExit(1, "expected a stream selector")
	anonymous.send(http.MethodPost, "/admin/tokens", []byte(`{"tenant":"acme","scopes":["read"],"selectors":[]}`)).
		requireStatus(http.StatusBadRequest, "empty")

	withHeader := anonymous.withLabelPolicy("acme", `{team="red"}`)
	for _, route := range node.ListRoutes() {
		method, path, _ := strings.Cut(route, " ")
		endpoint := strings.TrimPrefix(strings.TrimPrefix(path, lokiAPIPath), "/api/prom/")
		if tenantlessRoutes.MatchString(route) || endpoint == "tail" || listPolicyRequests(endpoint) != nil {
			continue
		}
		path = strings.NewReplacer("{$}", "", "{", "", "}", "").Replace(path)
		anonymous.withToken(token).send(method, path, nil).requireStatus(http.StatusForbidden)
		if isolationCases[endpoint].scope != "write" && !strings.HasPrefix(endpoint, "tokens") {
			withHeader.send(method, path, nil).requireStatus(http.StatusForbidden, labelPolicyHeader)
		}
	}

	withHeader.push(newStream(labels{"team": "red"}, baseTime, "red"),
		newStream(labels{"team": "blue"}, baseTime, "blue"))
	for _, parameter := range []string{"label_policy=[]", "label_policy=null", `label_policy=["{team=~\".+\"}"]`} {
		requireEqual(t, []string{"red"}, anonymous.withToken(token).queryLines(`{team=~".+"}`, parameter))
	}
	withHeader.get("query_range", `query={team=~".+"}`).
		requireStatus(http.StatusOK, `"totalBytesProcessed":0,`, `"totalLinesProcessed":0,`)
	requireEqual(t, nil, anonymous.withToken(token).withLabelPolicy("acme", `{team="blue"}`).queryLines(`{team=~".+"}`))
	anonymous.withLabelPolicy("other", `{team="red"}`).
		get("labels").
		requireStatus(http.StatusForbidden, `no policy for tenant "acme"`)
	anonymous.withLabelPolicy("acme", `{team=red}`).
		get("labels").
		requireStatus(http.StatusBadRequest, "expected a stream selector")
	anonymous.withHeader(labelPolicyHeader, "").get("labels").requireStatus(http.StatusBadRequest, "TENANT:SELECTOR")
	// The matchers of the policy are part of the query that a cursor names.
	page := []string{
		`query={team=~".+"}`,
		"limit=1",
		"start=" + formatTime(baseTime),
		"end=" + formatTime(baseTime.Add(time.Second)),
	}
	cursor := anonymous.get("query_range", page...).header.Get("X-Ringlog-Cursor")
	withHeader.get("query_range", append(page, "cursor="+cursor)...).
		requireStatus(http.StatusBadRequest, "another query")
}

func TestSharedQueriesKeepTheirPolicies(t *testing.T) {
	t.Parallel()
	cluster, teams := startCluster(t, localcluster.Config{NodeCount: 3}), []string{"red", "blue"}
	// Only the queries that wait for a permit are shared.
	cluster.runAdmin(t, "tenant", "set", "acme", "max_concurrent_queries=1").requireExit(0)
	for _, team := range teams {
		cluster.getClient(t, 0, "acme").push(newStream(labels{"team": team}, baseTime, "line"))
	}
	path := lokiAPIPath + "label/team/values?end=" + formatTime(time.Now())
	waitUntil(t, "the owner has shared a query", func() bool {
		var requests sync.WaitGroup
		for index := range 24 {
			team := teams[index%2]
			client := cluster.getClient(t, index%3, "acme").withLabelPolicy("acme", `{team="`+team+`"}`)
			requests.Go(func() {
				received, err := client.trySend(http.MethodGet, path, nil)
				isRefused := received.statusCode == http.StatusTooManyRequests
				if !isRefused && !strings.Contains(string(received.body), `["`+team+`"]`) {
					t.Errorf("expected only the team %s, actual %s, %v", team, received.body, err)
				}
			})
		}
		requests.Wait()
		return slices.ContainsFunc([]int{0, 1, 2}, func(nodeIndex int) bool {
			return cluster.getMetric(t, nodeIndex, "ringlog_query_shared_total") > 0
		})
	})
}
