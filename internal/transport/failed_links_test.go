package transport

import (
	"context"
	"errors"
	"fmt"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/model"
)

func newDisconnectedClient(t *testing.T) *Client {
	client := NewClient(ClientConfig{Dial: func(context.Context, string) (net.Conn, error) { return nil, errors.New("injected dial failure") }})
	t.Cleanup(client.Close)
	return client
}

func TestUnusedFailedLinksAreBounded(t *testing.T) {
	for _, usedCount := range []int{1, 3 * maxUnusedFailedLinks} {
		synctest.Test(t, func(t *testing.T) {
			client := newDisconnectedClient(t)
			peers := make([]model.Peer, 100)
			for index := range peers {
				peers[index] = model.Peer{ID: model.NodeID(fmt.Sprint(index))}
				client.Connect(peers[index], MethodList)
			}
			for range 2 * failedIdleTimeout / time.Second {
				time.Sleep(time.Second)
				for _, used := range peers[:usedCount] {
					if client.IsHealthy(used) {
						t.Fatalf("the failure of peer %s was forgotten while it was in use", used.ID)
					}
				}
			}
			client.mutex.RLock()
			defer client.mutex.RUnlock()
			if actual, expected := len(client.links), max(usedCount, maxUnusedFailedLinks); actual != expected {
				t.Errorf("expected %d links that reconnect, actual %d", expected, actual)
			}
		})
	}
}

func TestProbeSharesOnlyANewConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, peer := newDisconnectedClient(t), model.Peer{ID: "peer"}
		checkClass := func(expected Class) {
			t.Helper()
			if actual := client.SelectProbeClass(peer); actual != expected {
				t.Errorf("expected class %d, actual %d", expected, actual)
			}
		}
		checkClass(ClassControl)
		client.Connect(peer, MethodList)
		checkClass(ClassQuery)
		time.Sleep(dialTimeout)
		checkClass(ClassControl)
		client.Connect(peer, MethodProbeLoad)
		client.Connect(peer, MethodAppend)
		checkClass(ClassControl)
	})
}
