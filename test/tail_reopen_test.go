package test

import (
	"context"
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
}
