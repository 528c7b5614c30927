package test

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"ringlog/internal/admin"
	"ringlog/internal/localcluster"
)

// minPauseDuration exceeds the resolution of the kernel's receive times.
const minPauseDuration = 50 * time.Millisecond

// sendDelayedRequest sends a request, either to the paused node or without the end of its header. finishRequest ends that delay.
func (c apiClient) sendDelayedRequest(node *localcluster.Process, method, path, tenant string, isPaused bool) (finishRequest func() (statusCode int)) {
	address := strings.TrimPrefix(c.baseURL, "http://")
	connection, err := net.Dial("tcp", address)
	requireNoError(c.t, err)
	c.t.Cleanup(func() { _ = connection.Close() })
	head := fmt.Sprintf("%s %s HTTP/1.1\r\nHost: %s\r\nX-Scope-OrgID: %s\r\n", method, path, address, tenant)
	if isPaused {
		requireNoError(c.t, node.Signal(syscall.SIGSTOP))
		head += "\r\n"
	}
	_, err = fmt.Fprint(connection, head)
	requireNoError(c.t, err)
	return func() int {
		if isPaused {
			time.Sleep(minPauseDuration)
			err = node.Signal(syscall.SIGCONT)
		} else {
			_, err = fmt.Fprint(connection, "\r\n")
		}
		requireNoError(c.t, err)
		received, err := http.ReadResponse(bufio.NewReader(connection), nil)
		requireNoError(c.t, err)
		requireNoError(c.t, received.Body.Close())
		return received.StatusCode
	}
}

func TestDelayedDeleteRequestDoesNotUndoACancellation(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	for _, isPaused := range []bool{false, true} {
		for name, end := range map[string]string{"with-end": fmt.Sprint("&end=", baseTime.Unix()+1), "without-end": ""} {
			tenant := fmt.Sprint(name, "-", isPaused)
			client, otherClient := cluster.getClient(t, 0, tenant), cluster.getClient(t, 1, tenant)
			client.push(newStream(labels{"app": "a"}, baseTime, "kept"))
			path := deletePath + "?" + encodeParameters(`query={app="a"}`, "start=0") + end
			addRequest := func(client apiClient) (id string) {
				id = client.send(http.MethodPost, path, nil).requireStatus(http.StatusNoContent).header.Get(deleteRequestHeader)
				requireEqual(t, 0, len(client.queryLines(`{app="a"}`)))
				return id
			}
			finishRequest := client.sendDelayedRequest(cluster.Nodes[0], http.MethodPost, path, tenant, isPaused)
			otherClient.cancelDeletion(addRequest(otherClient)).requireStatus(http.StatusNoContent)
			statusCode := finishRequest()
			requireEqual(t, []string{"kept"}, client.queryLines(`{app="a"}`))
			requireEqual(t, http.StatusConflict, statusCode)

			// A request that has waited in a gateway has the same bytes as this one.
			refusal := client.send(http.MethodPost, path, nil).requireStatus(http.StatusConflict, admin.BaseVersionHeader)
			requireEqual(t, []string{"kept"}, client.queryLines(`{app="a"}`))
			confirmingClient := client.withHeader(admin.BaseVersionHeader, refusal.header.Get(admin.BaseVersionHeader))
			id := addRequest(confirmingClient)
			requireEqual(t, id, addRequest(otherClient))

			// A delayed attempt of the confirmed request does not undo the next cancellation.
			otherClient.cancelDeletion(id).requireStatus(http.StatusNoContent)
			confirmingClient.send(http.MethodPost, path, nil).requireStatus(http.StatusPreconditionFailed)
			requireEqual(t, []string{"kept"}, client.queryLines(`{app="a"}`))
		}
	}
}

// The canceled request differs from the delayed one, so only the time of the arrival can cause the refusal.
func TestPausedNodeDetectsTheDelayOfADeleteRequestWithALateBody(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	client, otherClient := cluster.getClient(t, 0, "acme"), cluster.getClient(t, 1, "acme")
	client.push(newStream(labels{"app": "a"}, baseTime, "kept"))
	address, form := strings.TrimPrefix(client.baseURL, "http://"), encodeParameters(`query={app="a"}`, "start=0")
	connection, err := net.Dial("tcp", address)
	requireNoError(t, err)
	defer connection.Close()
	requireNoError(t, cluster.Nodes[0].Signal(syscall.SIGSTOP))
	_, err = fmt.Fprintf(connection, "POST %s HTTP/1.1\r\nHost: %s\r\nX-Scope-OrgID: acme\r\nExpect: 100-continue\r\n"+
		"Content-Type: application/x-www-form-urlencoded\r\nContent-Length: %d\r\n\r\n", deletePath, address, len(form))
	requireNoError(t, err)
	otherClient.cancelDeletion(otherClient.requestDeletion(`{app="b"}`)).requireStatus(http.StatusNoContent)
	time.Sleep(minPauseDuration)
	requireNoError(t, cluster.Nodes[0].Signal(syscall.SIGCONT))
	reader := bufio.NewReader(connection)
	readStatus := func() int {
		received, err := http.ReadResponse(reader, nil)
		requireNoError(t, err)
		requireNoError(t, received.Body.Close())
		return received.StatusCode
	}
	requireEqual(t, http.StatusContinue, readStatus())
	_, err = fmt.Fprint(connection, form)
	requireNoError(t, err)
	requireEqual(t, http.StatusConflict, readStatus())
}

func TestDelayedCancellationDoesNotUndoARepetition(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	client, otherClient := cluster.getClient(t, 0, "acme"), cluster.getClient(t, 1, "acme")
	client.push(newStream(labels{"app": "a"}, baseTime, "deleted"))
	path := deletePath + "?" + encodeParameters(`query={app="a"}`, "start=0")
	id := client.send(http.MethodPost, path, nil).requireStatus(http.StatusNoContent).header.Get(deleteRequestHeader)
	finishRequest := client.sendDelayedRequest(cluster.Nodes[0], http.MethodDelete, deletePath+"?request_id="+id, "acme", true)
	otherClient.send(http.MethodPost, path, nil).requireStatus(http.StatusNoContent)
	requireEqual(t, http.StatusConflict, finishRequest())
	requireEqual(t, 0, len(client.queryLines(`{app="a"}`)))
}

func TestDelayedDeleteRequestWithoutEndKeepsLaterLines(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	client, otherClient := cluster.getClient(t, 0, "acme"), cluster.getClient(t, 1, "acme")
	client.push(newStream(labels{"app": "a"}, time.Now(), "deleted"))
	path := deletePath + "?" + encodeParameters(`query={app="a"}`, "start=0")
	finishRequest := client.sendDelayedRequest(cluster.Nodes[0], http.MethodPost, path, "acme", true)
	time.Sleep(minPauseDuration)
	id := otherClient.send(http.MethodPost, path, nil).requireStatus(http.StatusNoContent).header.Get(deleteRequestHeader)
	otherClient.push(newStream(labels{"app": "a"}, time.Now(), "kept"))
	requireEqual(t, http.StatusNoContent, finishRequest())
	requireEqual(t, []string{"kept"}, client.queryLines(`{app="a"}`))
	// The delayed attempt is no second request.
	client.cancelDeletion(id).requireStatus(http.StatusNoContent)
	requireEqual(t, 2, len(client.queryLines(`{app="a"}`)))
}
