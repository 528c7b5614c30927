package test

import (
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"ringlog/internal/admin"
	"ringlog/internal/catalog"
	"ringlog/internal/localcluster"
	"ringlog/internal/model"
	"ringlog/internal/slowtest"
)

const (
	deletePath          = lokiAPIPath + "delete"
	deleteRequestHeader = "X-Delete-Request-ID"
	secretText          = "topsecret"
	// The stored requests must not contain secretText themselves.
	secretLineQuery   = `{app="shop"} |~ "to+psecret"`
	secretStreamQuery = `{app=~"to+psecret"}`
)

// requestDeletion deletes the matches of query up to now, and returns the ID of the request.
func (c apiClient) requestDeletion(query string) string {
	c.t.Helper()
	return c.send(http.MethodPost, deletePath+"?"+encodeParameters("query="+query, "start=0"), nil).requireStatus(http.StatusNoContent).header.Get(deleteRequestHeader)
}

// repeatCanceledDeletion is requestDeletion for a query whose request was canceled.
func (c apiClient) repeatCanceledDeletion(query string) string {
	c.t.Helper()
	refusal := c.send(http.MethodPost, deletePath+"?"+encodeParameters("query="+query, "start=0"), nil).requireStatus(http.StatusConflict)
	return c.withHeader(admin.BaseVersionHeader, refusal.header.Get(admin.BaseVersionHeader)).requestDeletion(query)
}

func (c apiClient) cancelDeletion(id string) response {
	c.t.Helper()
	return c.send(http.MethodDelete, deletePath+"?request_id="+id, nil)
}

func (c testCluster) waitUntilProcessed(t *testing.T, tenant string) {
	t.Helper()
	waitUntil(t, "the delete requests are processed", func() bool {
		listed := c.getClient(t, 0, "").send(http.MethodGet, "/admin/tenants/"+tenant+"/lifecycle", nil).requireStatus(http.StatusOK, "request_id")
		return !strings.Contains(string(listed.body), "received")
	})
}

// deletionTenant pushes lines with and without secretText, and remembers them.
type deletionTenant struct {
	name                string
	keptLines, allLines []string
}

// newBatch returns streams of about lineCount lines.
func (d *deletionTenant) newBatch(lineCount, paddingBytes int) []stream {
	streams := []stream{{Labels: labels{"app": "shop"}}, {Labels: labels{"app": secretText, secretText: "label"}}}
	for index := range lineCount {
		target, field := &streams[0], "public"
		switch index % 10 {
		case 3:
			field = secretText
		case 7:
			target = &streams[1]
		}
		line := fmt.Sprintf("number=%d %s=%s padding=%s", len(d.allLines), field, field, strings.Repeat("x", paddingBytes))
		target.Values = append(target.Values, [2]string{formatTime(baseTime.Add(time.Duration(len(d.allLines) / 4))), line})
		d.allLines = append(d.allLines, line)
		if field != secretText && target == &streams[0] {
			d.keptLines = append(d.keptLines, line)
		}
	}
	return streams
}

// requireAnswers checks that the answers of client have exactly the lines expected, and secretText only if those do.
func requireAnswers(client apiClient, expected []string) {
	t := client.t
	t.Helper()
	if actual := client.queryLines(`{app=~".+"}`); !slices.Equal(slices.Sorted(slices.Values(expected)), slices.Sorted(slices.Values(actual))) {
		t.Fatalf("the %d lines differ from the %d expected ones", len(actual), len(expected))
	}
	for _, stages := range []string{"", `|= "number"`, `| logfmt | number >= 0`} {
		requireEqual(t, strconv.Itoa(len(expected)), client.queryValue(`sum(count_over_time({app=~".+"} `+stages+` [1h]))`, time.Now()))
	}
	hasSecret := slices.ContainsFunc(expected, func(line string) bool { return strings.Contains(line, secretText) })
	for _, endpoint := range []string{"labels", "label/app/values", "series", "index/volume", "index/volume_range", "detected_labels", "detected_fields", "patterns"} {
		body := string(client.get(endpoint, `query={app=~".+"}`, `match[]={app=~".+"}`).requireStatus(http.StatusOK).body)
		// A pattern may have a placeholder for the text.
		if isShown := strings.Contains(body, secretText); isShown != hasSecret && (isShown || endpoint != "patterns") {
			t.Fatalf("%s has the text: %t, expected %t: %.500s", endpoint, isShown, hasSecret, body)
		}
	}
	if !hasSecret {
		client.get("index/stats", `query={app=~".+"}`).requireStatus(http.StatusOK, `"streams":1}`)
	}
}

func TestDeletedLinesLeaveAnswersAndStorage(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3, ServeArguments: []string{"--flush-interval=1h", "--publish-interval=4s"}})
	small, large, other := &deletionTenant{name: "small"}, &deletionTenant{name: "large"}, cluster.getClient(t, 0, "other")
	tenants := []*deletionTenant{small, large}
	pushBatches := func() {
		for _, tenant := range tenants {
			cluster.getClient(t, 0, tenant.name).push(tenant.newBatch(200, 10)...)
		}
	}
	resent := small.newBatch(2000, 100)
	cluster.getClient(t, 0, small.name).push(resent...)
	pushBatches()
	cluster.flush(t)
	cluster.compact(t, 0)

	manifests := catalog.NewStore(catalog.Config{Bucket: cluster.openBucket(t)})
	hasRound := func() bool {
		manifest, err := manifests.ReadManifest(t.Context(), large.name)
		requireNoError(t, err)
		objects, err := manifest.ListObjects(t.Context(), model.AllTime)
		requireNoError(t, err)
		return slices.ContainsFunc(objects, func(object catalog.Object) bool { return object.PlacementKey != 0 })
	}
	cluster.runAdmin(t, "tenant", "set", large.name, "baseline_bytes_per_second=8MB").requireExit(0)
	// Lines outside the checked selector make the tenant large.
	waitUntil(t, "a round has committed", func() bool {
		client := cluster.getClient(t, 0, large.name)
		client.sendJSONPush(encodeJSONPush(newStream(labels{"job": "padding"}, baseTime, numberLines(strings.Repeat("x", 10_000), 600)...)))
		// The tenant may have reached its rate limit.
		body := encodeJSONPush(large.newBatch(200, 1000)...)
		waitUntil(t, "the push is accepted", func() bool { return client.sendJSONPush(body).statusCode == http.StatusNoContent })
		cluster.flush(t)
		return hasRound()
	})
	pushBatches()
	other.push(newStream(labels{"app": "shop"}, baseTime, "toopsecret"))
	cluster.flush(t)
	pushBatches()
	cluster.getClient(t, 0, small.name).push(resent...)
	if kinds := cluster.findStoredText(t, secretText); !slices.Contains(kinds, "tenant object") || !slices.Contains(kinds, "wal") {
		t.Fatalf("the text is in %q, expected at least a tenant object and a WAL", kinds)
	}

	for _, tenant := range tenants {
		client := cluster.getClient(t, 0, tenant.name)
		requireAnswers(client, tenant.allLines) // This fills the caches.
		ids := []string{client.requestDeletion(secretLineQuery), client.requestDeletion(secretStreamQuery)}
		requireAnswers(cluster.getClient(t, 1, tenant.name), tenant.keptLines)
		client.get("delete").requireStatus(http.StatusOK, ids[0], ids[1], `"status":"received"`, `"start_time":0,`)
		for _, id := range ids {
			client.cancelDeletion(id).requireStatus(http.StatusNoContent)
		}
		requireAnswers(cluster.getClient(t, 2, tenant.name), tenant.allLines)
		cluster.runAdmin(t, "tenant", "set", tenant.name, "delete_request_cancel_period=1s").requireExit(0)
	}

	pushBatches()
	cacheFiles := cluster.listCacheFiles(t)
	waitUntil(t, "the last node has the text", func() bool { return hasTextInWAL(t, cluster.Nodes[2], secretText) })
	cluster.Nodes[2].Kill()
	var lastID string
	for _, tenant := range tenants {
		cluster.getClient(t, 0, tenant.name).repeatCanceledDeletion(secretLineQuery)
		lastID = cluster.getClient(t, 1, tenant.name).repeatCanceledDeletion(secretStreamQuery)
	}
	// The status waits for the WAL of the stopped node, but nothing else does.
	waitUntil(t, "only the stopped node has the text", func() bool {
		return slices.Equal([]string{"wal"}, cluster.findStoredText(t, secretText)) &&
			!hasTextInWAL(t, cluster.Nodes[0], secretText) && !hasTextInWAL(t, cluster.Nodes[1], secretText)
	})
	if listed := cluster.getClient(t, 0, small.name).get("delete").requireStatus(http.StatusOK); strings.Contains(string(listed.body), "processed") {
		t.Fatalf("a request is processed although a stopped node has its lines: %s", listed.body)
	}
	restartProcesses(t, cluster.Nodes[2])
	for _, tenant := range tenants {
		cluster.waitUntilProcessed(t, tenant.name)
	}
	requireEqual(t, nil, cluster.findStoredText(t, secretText))
	// The files of the tenant without a request may stay. It has some once its line is published.
	cacheFiles = slices.DeleteFunc(cacheFiles, func(path string) bool {
		return slices.Equal([]string{"other"}, listNamedTenants(t, path, small.name, large.name, "other"))
	})
	if len(cacheFiles) == 0 || slices.ContainsFunc(cluster.listCacheFiles(t), func(path string) bool { return slices.Contains(cacheFiles, path) }) {
		t.Errorf("expected the removal of at least one cache file, and of all of %v", cacheFiles)
	}
	client := cluster.getClient(t, 2, small.name)
	cluster.getClient(t, 2, large.name).cancelDeletion(lastID+"&force=true").requireStatus(http.StatusBadRequest, "has begun")

	client.sendJSONPush(encodeJSONPush(resent...)).requireStatus(http.StatusBadRequest, "a delete request", "400")
	requireAnswers(client, small.keptLines)
	cluster.flush(t)
	cluster.compact(t, 0)
	requireEqual(t, nil, cluster.findStoredText(t, secretText))
	for _, tenant := range tenants {
		requireAnswers(cluster.getClient(t, 1, tenant.name), tenant.keptLines)
	}
	requireEqual(t, []string{"toopsecret"}, other.queryLines(`{app="shop"}`))
	cluster.verifyBucket(t)
}

func TestNodeThatMissedADeletionDoesNotServeItsLines(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	client := cluster.getClient(t, 0, "acme")
	for _, parameters := range [][]string{
		{"query=", "one value"}, {"end=", "one value"}, {"ned=5", "unknown parameter"}, {"end=0", "before end"}, {"end=9999999999", "future"},
		{`query={app="a"} | json`, "only line filters"}, {`query=rate({app="a"}[1m])`, "metric query"}, {"query={}", ""}, {`query={host=""}`, ""},
	} {
		client.send(http.MethodPost, deletePath+"?"+encodeParameters(`query={app="a"}`, "start=0", parameters[0]), nil).requireStatus(http.StatusBadRequest, parameters[1])
	}

	client.push(newStream(labels{"app": "shop"}, baseTime, secretText, "public", "second"))
	client.requestDeletion(secretLineQuery)
	client.openTail(`{app="shop"} != "second" | line_format "{{__line__}}!"`).requireLines("public!")

	requireNoError(t, cluster.Nodes[2].Signal(syscall.SIGSTOP))
	client.requestDeletion(`{app="shop"} |= "second"`)
	requireNoError(t, cluster.Nodes[2].Signal(syscall.SIGCONT))
	waitUntil(t, "the resumed node answers", func() bool {
		answer := cluster.getClient(t, 2, "acme").get("query_range", `query={app="shop"}`)
		if strings.Contains(string(answer.body), `"second"`) {
			t.Fatalf("the answer has a deleted line: %s", answer.body)
		}
		return strings.Contains(string(answer.body), "public")
	})
}

func TestStreamRetention(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	client := cluster.getClient(t, 1, "acme")
	const rules = `retention_stream=[{selector: '{env="dev"}', period: 2d}, {selector: '{app="audit"}', priority: 1, period: 90d}]`
	cluster.runAdmin(t, "tenant", "set", "acme", "retention=100d").requireExit(0)
	for _, env := range []string{"dev", "prod"} {
		for _, app := range []string{"audit", "shop"} {
			for _, age := range []int{1, 10, 60, 95} {
				client.push(newStream(labels{"app": app, "env": env}, baseTime.Add(-time.Duration(age)*24*time.Hour), fmt.Sprint(app, "-", env, "-", age)))
			}
		}
	}
	cluster.flush(t)
	cluster.compact(t, 0)
	cluster.runAdmin(t, "tenant", "set", "acme", rules).requireExit(1, "--confirm")
	cluster.runAdmin(t, "tenant", "set", "acme", rules, "retention=30d", "--confirm").requireExit(0, "audit")
	expected := []string{"audit-dev-60", "audit-dev-10", "audit-dev-1", "audit-prod-60", "audit-prod-10", "audit-prod-1", "shop-dev-1", "shop-prod-10", "shop-prod-1"}
	for range 2 {
		requireEqual(t, expected, client.queryLines(`{app=~".+"}`, "since=100d"))
		requireEqual(t, "9", client.queryValue(`sum(count_over_time({app=~".+"}[100d]))`, time.Now()))
		cluster.compact(t, 0)
	}
	requireEqual(t, int64(len(expected)), cluster.verifyBucket(t).StoredEntries)
	cluster.runAdmin(t, "tenant", "unset", "acme", "retention_stream").requireExit(1, "--confirm")
	cluster.runAdmin(t, "tenant", "set", "acme", "retention=100d").requireExit(0)
	cluster.runAdmin(t, "tenant", "unset", "acme", "retention_stream", "--confirm").requireExit(0)
	requireEqual(t, expected, client.queryLines(`{app=~".+"}`, "since=100d"))
}

func TestDeletionInDataOfEachRelease(t *testing.T) {
	t.Parallel()
	slowtest.SkipIfShort(t)
	for _, version := range []int{1, 3} {
		t.Run(fmt.Sprint(version), func(t *testing.T) {
			t.Parallel()
			cluster, directory := startFixtureCluster(t, fmt.Sprintf("testdata/version%d.zip", version), version > 1)
			// Each of two tenants has 10 lines in each of four stages.
			queries, expectedCount := map[string]string{"acme": `{app="fixture"} |= "ed 3"`}, 80-4
			tenants := readFixtureTenants(t, directory)
			for id, tenant := range tenants {
				queries[id] = fixtureSelector + ` |~ "[05][05]"`
				tenant.entries = slices.DeleteFunc(tenant.entries, func(entry fixtureEntry) bool {
					return strings.Contains(strings.ReplaceAll(entry.line, "5", "0"), "00")
				})
				expectedCount += len(tenant.entries)
			}
			for id := range queries {
				cluster.runAdmin(t, "tenant", "set", id, "delete_request_cancel_period=1s").requireExit(0)
			}
			for id, query := range queries {
				cluster.getClient(t, 0, id).requestDeletion(query)
			}
			for id := range queries {
				cluster.waitUntilProcessed(t, id)
			}
			requireEqual(t, int64(expectedCount), cluster.verifyBucket(t).DistinctEntries)
		})
	}
}
