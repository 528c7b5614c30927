package test

import (
	"bufio"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"

	"ringlog/internal/knownbug"
	"ringlog/internal/localcluster"
)

// The end of the first request's header arrives late, as if the node had been paused before it read the request.
func TestDelayedDeleteRequestDoesNotUndoACancellation(t *testing.T) {
	t.Parallel()
	client := startCluster(t, localcluster.Config{NodeCount: 3}).getClient(t, 0, "acme")
	client.push(newStream(labels{"app": "a"}, baseTime, "kept"))
	path := deletePath + "?" + encodeParameters(`query={app="a"}`, "start=0", fmt.Sprint("end=", baseTime.Unix()+1))
	address := strings.TrimPrefix(client.baseURL, "http://")
	connection, err := net.Dial("tcp", address)
	requireNoError(t, err)
	defer connection.Close()
	_, err = fmt.Fprintf(connection, "POST %s HTTP/1.1\r\nHost: %s\r\nX-Scope-OrgID: acme\r\n", path, address)
	requireNoError(t, err)

	id := client.send(http.MethodPost, path, nil).requireStatus(http.StatusNoContent).header.Get(deleteRequestHeader)
	client.cancelDeletion(id).requireStatus(http.StatusNoContent)
	requireEqual(t, []string{"kept"}, client.queryLines(`{app="a"}`))

	_, err = fmt.Fprint(connection, "\r\n")
	requireNoError(t, err)
	received, err := http.ReadResponse(bufio.NewReader(connection), nil)
	requireNoError(t, err)
	requireNoError(t, received.Body.Close())
	knownbug.Expect(t, "A delayed delete request can undo a cancellation", func() error {
		if len(client.queryLines(`{app="a"}`)) == 0 {
			return errors.New("the delayed request hides the line after the cancellation of its repetition")
		}
		return nil
	})
}
