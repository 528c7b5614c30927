package test

import (
	"context"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"ringlog/internal/client"
	"ringlog/internal/localcluster"
)

func TestTailRecoversEveryLineThatWasPushedWhileItWasDisconnected(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	writer := cluster.getClient(t, 1, "default")
	writer.push(newStream(tailedLabels, baseTime, "beyond the limit", "backlog"))
	var connection atomic.Value
	reader, err := client.New(client.Config{URL: cluster.Nodes[0].HTTPURL, HTTPClient: &http.Client{Transport: &http.Transport{
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			opened, err := new(net.Dialer).DialContext(ctx, network, address)
			if err == nil {
				connection.Store(opened)
			}
			return opened, err
		}}}})
	requireNoError(t, err)

	expected := []string{"backlog"}
	pushLines := func(timestamp time.Time, lines ...string) {
		writer.push(newStream(tailedLabels, timestamp, lines...))
		expected = append(expected, lines...)
	}
	outages := []func(){
		func() { pushLines(time.Now(), numberLines("current ", 8000)...) },
		func() { pushLines(baseTime.Add(-48*time.Hour), numberLines("late ", 100)...) },
		func() {
			pushLines(baseTime, "flushed")
			cluster.flush(t)
		},
		func() {
			pushLines(baseTime, "compacted")
			cluster.flush(t)
			cluster.compact(t, 0)
		},
		func() { pushLines(baseTime, "last") },
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*startTimeout)
	defer cancel()
	var actual []string
	err = reader.Tail(ctx, client.TailRequest{Expression: tailedQuery, Start: baseTime.UnixNano(), Limit: 1}, func(message client.TailMessage) error {
		requireEqual(t, 0, message.DroppedCount)
		for _, entry := range message.Entries {
			actual = append(actual, entry.Line)
		}
		switch {
		case message.Interruption != nil:
			outages[0]()
			outages = outages[1:]
		case len(actual) < len(expected):
		case len(outages) == 0:
			cancel()
		default:
			_ = connection.Load().(net.Conn).Close() // An error means that it is already closed.
		}
		return nil
	})
	requireEqual(t, context.Canceled.Error(), err.Error())
	requireEqual(t, slices.Sorted(slices.Values(expected)), slices.Sorted(slices.Values(actual)))
}
