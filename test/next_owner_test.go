package test

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"

	"ringlog/internal/bucket"
	"ringlog/internal/localcluster"
)

// startUpload sends the head of a request, and returns once the node has authorized it and waits for body. finish sends that.
func (c apiClient) startUpload(method, path, contentType, body string) (finish func() response) {
	c.t.Helper()
	address := strings.TrimPrefix(c.baseURL, "http://")
	connection, err := net.Dial("tcp", address)
	requireNoError(c.t, err)
	c.t.Cleanup(func() { connection.Close() })
	fmt.Fprintf(connection, "%s %s HTTP/1.1\r\nHost: %s\r\nExpect: 100-continue\r\nContent-Length: %d\r\n", method, path, address, len(body))
	requireNoError(c.t, c.withHeader("Content-Type", contentType).header.Write(connection))
	fmt.Fprint(connection, "\r\n")
	reader := bufio.NewReader(connection)
	readResponse := func() response {
		received, err := http.ReadResponse(reader, nil)
		requireNoError(c.t, err)
		defer received.Body.Close()
		content, err := io.ReadAll(received.Body)
		requireNoError(c.t, err)
		return response{c.t, received.StatusCode, received.Header, content}
	}
	readResponse().requireStatus(http.StatusContinue)
	return func() response {
		fmt.Fprint(connection, body)
		return readResponse()
	}
}

func TestRequestIsAuthorizedAgainAfterItsBody(t *testing.T) {
	t.Parallel()
	const formType, jsonType = "application/x-www-form-urlencoded", "application/json"
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	client := cluster.getClient(t, 1, "acme")
	operatorToken := client.createToken("", "operator")
	type upload struct {
		path           string
		expectedStatus int
		finish         func() response
	}
	var uploads []upload
	for expectedStatus, sender := range map[int]apiClient{
		http.StatusUnauthorized: client.withToken(client.createToken("acme", "read", "write", "rules", "delete")), http.StatusForbidden: client,
	} {
		for _, request := range []struct{ path, contentType, body string }{
			{"/ndjson", "application/x-ndjson", `{"message":"old"}`},
			{"/otlp/v1/logs", jsonType, `{"resourceLogs":[{"scopeLogs":[{"logRecords":[{"body":{"stringValue":"old"}}]}]}]}`},
			{lokiAPIPath + "query_range", formType, encodeParameters(`query={app="a"}`)},
			{deletePath, formType, encodeParameters(`query={app="a"}`, "start=0")},
			{lokiAPIPath + "rules/namespace", "application/yaml", formatRuleGroup("group")},
		} {
			uploads = append(uploads, upload{request.path, expectedStatus, sender.startUpload(http.MethodPost, request.path, request.contentType, request.body)})
		}
	}
	for path, body := range map[string]string{"/admin/tokens": `{"scopes":["operator"]}`, "/admin/tokens/bulk": `[{"scopes":["operator"]}]`} {
		uploads = append(uploads, upload{path, http.StatusUnauthorized, client.withToken(operatorToken).startUpload(http.MethodPost, path, jsonType, body)})
	}

	tail := client.openTail(`{service_name=~".+"}`)

	cluster.runAdmin(t, "token", "revoke", operatorToken.ID).requireExit(0)
	cluster.runAdmin(t, "tenant", "delete", "acme", "--confirm", "--wait").requireExit(0)
	cluster.runAdmin(t, "tenant", "resume", "acme").requireExit(0)
	for _, started := range uploads {
		if actual := started.finish(); actual.statusCode != started.expectedStatus {
			t.Errorf("%s: expected status %d, actual %d: %s", started.path, started.expectedStatus, actual.statusCode, actual.body)
		}
	}
	requireEqual(t, 0, len(client.queryLines(`{service_name=~".+"}`, "end="+formatTime(time.Now()))))
	client.push(newStream(labels{"app": "a"}, time.Now(), "new"))
	if message, err := tail.tryRead(); websocket.CloseStatus(err) == -1 {
		t.Errorf("the previous owner's tail has the lines %q and the error %v; expected its closure", message.getLines(), err)
	}
}

func TestRequestThatWaitedBeforeItsAuthorizationDoesNotReachTheNextOwner(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	client := cluster.getClient(t, 0, "acme")
	client.push(newStream(labels{"app": "a"}, time.Now(), "old"))
	searchPath := lokiAPIPath + "query_range?" + encodeParameters(`query={app="a"}`)
	finishSearch := client.sendDelayedRequest(cluster.Nodes[0], http.MethodGet, searchPath, "acme", false)
	finishOtherSearch := client.sendDelayedRequest(cluster.Nodes[0], http.MethodGet, searchPath, "other", false)
	// A node takes a wait of over a second as a delay.
	isDelayed := time.After(1500 * time.Millisecond)
	cluster.runAdmin(t, "tenant", "delete", "acme", "--confirm", "--wait").requireExit(0)
	cluster.runAdmin(t, "tenant", "resume", "acme").requireExit(0)
	client.push(newStream(labels{"app": "a"}, time.Now(), "new"))
	<-isDelayed
	requireEqual(t, http.StatusServiceUnavailable, finishSearch())
	requireEqual(t, http.StatusOK, finishOtherSearch())
}

func TestNextOwnerGetsEachOfItsLinesOnce(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	client, future := cluster.getClient(t, 1, "acme"), time.Now().Add(9*time.Minute)
	// The next owner pushes the same line again.
	client.push(newStream(tailedLabels, future, "line 1"), newStream(tailedLabels, future.Add(time.Second), "old"))
	cluster.runAdmin(t, "tenant", "delete", "acme", "--confirm", "--wait").requireExit(0)
	cluster.runAdmin(t, "tenant", "resume", "acme").requireExit(0)

	tail, lines := client.openTail(tailedQuery), numberLines("line ", 6)
	for index, line := range lines {
		pushed := newStream(tailedLabels, future.Add(time.Duration(index)), line)
		cluster.getClient(t, index%3, "acme").push(pushed)
		tail.requireLines(line)
		client.push(pushed)
	}
	cluster.compact(t, 0)
	requireEqual(t, lines, client.queryLines(tailedQuery, "direction=forward", "start="+formatTime(future), "end="+formatTime(future.Add(time.Hour))))
}

// A tool has copied the rules of the tenant stale before its deletion, and all other objects after the next owners' uploads.
func TestSalvageGivesTheNextOwnerNoRulesOfThePreviousOne(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	const staleKey = "rules/tenants/stale"
	store, tenants := cluster.openBucket(t), []string{"stale", "current"}
	uploadRules := func(tenant, owner string) {
		cluster.getClient(t, 0, tenant).send(http.MethodPost, ownerRulesPath, []byte(formatOwnerGroup(owner))).requireStatus(http.StatusAccepted)
	}
	for _, tenant := range tenants {
		uploadRules(tenant, secretText)
	}
	staleRules, _, err := store.Get(t.Context(), staleKey, "")
	requireNoError(t, err)
	for _, tenant := range tenants {
		cluster.runAdmin(t, "tenant", "delete", tenant, "--confirm", "--wait").requireExit(0)
		cluster.runAdmin(t, "tenant", "resume", tenant).requireExit(0)
		uploadRules(tenant, nextOwnerText)
	}
	copied := cluster.getPrefix("copy")
	for _, key := range listKeys(t, store, "") {
		data, _, err := store.Get(t.Context(), key, "")
		if key == staleKey {
			data = staleRules
		}
		if !errors.Is(err, bucket.ErrNotFound) {
			requireNoError(t, errors.Join(err, store.Put(t.Context(), "copy/"+key, data)))
		}
	}
	cluster.runAdmin(t, "restore", "--salvage", "--confirm", "--force", "--bucket", copied.URL, "--bucket-credentials-file", cluster.CredentialsFile).requireExit(0)
	salvaged := startOnBucket(t, copied)
	salvaged.getClient(t, 0, "stale").get("rules").requireStatus(http.StatusNotFound)
	salvaged.getClient(t, 0, "current").get("rules").requireStatus(http.StatusOK, nextOwnerText)
}
