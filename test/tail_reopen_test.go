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

	t.Log("A resume with history_end reads the earlier entries after that timestamp again.")
	writer.push(newStream(tailedLabels, baseTime.Add(2*time.Second), "newest"))
	opened := writer.openTail(tailedQuery, fmt.Sprint("start=", baseTime.UnixNano()), "limit=2", "resume_from=0")
	var message tailMessage
	for message.Position == 0 {
		message = opened.readMessage()
	}
	writer.push(newStream(tailedLabels, baseTime, "after the position"))
	resumed := writer.openTail(tailedQuery, fmt.Sprint("resume_from=", message.Position), "history_end="+message.HistoryEnd)
	requireEqual(t, formatTime(baseTime.Add(time.Second)), message.HistoryEnd)
	// The two lines may come in either order, and heartbeats never end.
	actual = nil
	for messageCount := 0; len(actual) < 2 && messageCount < 10; messageCount++ {
		actual = append(actual, resumed.readMessage().getLines()...)
	}
	requireEqual(t, []string{"after the position", "newest"}, slices.Sorted(slices.Values(actual)))
}
