package test

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"

	"ringlog/internal/localcluster"
)

// sendDelayedRequest sends a POST without the end of its header, as if the node were paused. finishRequest sends that.
func (c apiClient) sendDelayedRequest(path, tenant string) (finishRequest func() (statusCode int, location string)) {
	address := strings.TrimPrefix(c.baseURL, "http://")
	connection, err := net.Dial("tcp", address)
	requireNoError(c.t, err)
	c.t.Cleanup(func() { _ = connection.Close() })
	_, err = fmt.Fprintf(connection, "POST %s HTTP/1.1\r\nHost: %s\r\nX-Scope-OrgID: %s\r\n", path, address, tenant)
	requireNoError(c.t, err)
	return func() (int, string) {
		_, err = fmt.Fprint(connection, "\r\n")
		requireNoError(c.t, err)
		received, err := http.ReadResponse(bufio.NewReader(connection), nil)
		requireNoError(c.t, err)
		requireNoError(c.t, received.Body.Close())
		return received.StatusCode, received.Header.Get("Location")
	}
}

func TestDelayedDeleteRequestDoesNotUndoACancellation(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	for tenant, end := range map[string]string{"with-end": fmt.Sprint("&end=", baseTime.Unix()+1), "without-end": ""} {
		client, otherClient := cluster.getClient(t, 0, tenant), cluster.getClient(t, 1, tenant)
		client.push(newStream(labels{"app": "a"}, baseTime, "kept"))
		path := deletePath + "?" + encodeParameters(`query={app="a"}`, "start=0") + end
		requestAndCancel := func() {
			id := otherClient.send(http.MethodPost, path, nil).requireStatus(http.StatusNoContent).header.Get(deleteRequestHeader)
			requireEqual(t, 0, len(client.queryLines(`{app="a"}`)))
			otherClient.cancelDeletion(id).requireStatus(http.StatusNoContent)
		}
		finishRequest := client.sendDelayedRequest(path, tenant)
		requestAndCancel()
		statusCode, location := finishRequest()
		requireEqual(t, []string{"kept"}, client.queryLines(`{app="a"}`))
		requireEqual(t, http.StatusTemporaryRedirect, statusCode)

		// The tenant files the same request again, and its redirected attempt is delayed too.
		finishRequest = client.sendDelayedRequest(deletePath+location, tenant)
		requestAndCancel()
		statusCode, _ = finishRequest()
		requireEqual(t, []string{"kept"}, client.queryLines(`{app="a"}`))
		requireEqual(t, http.StatusConflict, statusCode)
	}
}
