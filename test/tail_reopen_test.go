package test

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"ringlog/internal/client"
	"ringlog/internal/localcluster"
)

// upgradeCutter closes the first upgraded connection before its first message.
type upgradeCutter struct{ isCut bool }

func (c *upgradeCutter) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := http.DefaultTransport.RoundTrip(request)
	if err == nil && response.StatusCode == http.StatusSwitchingProtocols && !c.isCut {
		c.isCut = true
		err = response.Body.Close()
	}
	return response, err
}

func TestTailRecoversFromADisconnectionBeforeItsFirstPosition(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	writer := cluster.getClient(t, 1, "default")
	writer.push(newStream(tailedLabels, baseTime, "beyond the limit", "backlog"))
	reader, err := client.New(client.Config{URL: cluster.Nodes[0].HTTPURL, HTTPClient: &http.Client{Transport: &upgradeCutter{}}})
	requireNoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 2*startTimeout)
	defer cancel()
	var actual []string
	err = reader.Tail(ctx, client.TailRequest{Expression: tailedQuery, Start: baseTime.UnixNano(), Limit: 1, Delay: time.Second}, func(message client.TailMessage) error {
		if message.Interruption != nil {
			writer.push(newStream(tailedLabels, baseTime.Add(time.Second), "pushed 1", "pushed 2"))
		}
		for _, entry := range message.Entries {
			actual = append(actual, entry.Line)
		}
		if slices.Contains(actual, "pushed 2") {
			cancel()
		}
		return nil
	})
	requireEqual(t, context.Canceled.Error(), err.Error())
	requireEqual(t, []string{"backlog", "pushed 1", "pushed 2"}, actual)

	t.Log("A resume from the first minute reads only the earlier entries within the limit again.")
	writer.push(newStream(tailedLabels, baseTime.Add(2*time.Second), "newest"))
	opened := writer.openTail(tailedQuery, fmt.Sprint("start=", baseTime.UnixNano()), "limit=2", "resume_from=0")
	opened.requireLines("pushed 2", "newest")
	writer.push(newStream(tailedLabels, baseTime, "before the cursor"))
	cursor := opened.readCursorOf("before the cursor")
	writer.push(newStream(tailedLabels, baseTime, "after the cursor"))
	resumed := writer.openTail(tailedQuery, "resume_from="+cursor)
	// The lines may come in either order, and heartbeats never end.
	actual = nil
	for messageCount := 0; len(actual) < 3 && messageCount < 10; messageCount++ {
		actual = append(actual, resumed.readMessage().getLines()...)
	}
	requireEqual(t, []string{"after the cursor", "before the cursor", "newest"}, slices.Sorted(slices.Values(actual)))

	for cause, test := range map[string]struct{ tenant, query, cursor string }{
		"a number": {"default", tailedQuery, "1800000000000000"}, "truncated": {"default", tailedQuery, cursor[:len(cursor)-1]},
		"another tenant": {"other", tailedQuery, cursor}, "another query": {"default", `{app="b"}`, cursor},
	} {
		_, handshake := cluster.getClient(t, 2, test.tenant).dialTail(nil, "query="+test.query, "resume_from="+test.cursor)
		handshake.requireStatus(http.StatusBadRequest, cause)
	}
}

// readCursorOf returns the cursor of the frame that has line.
func (c *tailConnection) readCursorOf(line string) string {
	c.t.Helper()
	for range 10 { // Heartbeats never end.
		if message := c.readMessage(); slices.Contains(message.getLines(), line) {
			return message.Cursor
		}
	}
	c.t.Fatalf("10 frames lack the line %q", line)
	return ""
}
