package localcluster

import (
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/require"
)

// The ports after a cluster's belong to the next cluster.
func TestLinksDoNotUseThePortsAfterTheCluster(t *testing.T) {
	listener, err := net.Listen("tcp", formatAddress(0))
	require.NoError(t, err)
	defer listener.Close()
	const portCount = 3
	_, err = startLinks(t.Context(), Config{NodeCount: 1, BasePort: listener.Addr().(*net.TCPAddr).Port - portCount})
	require.NoError(t, err)
}

func TestLinkDelaysDataWithoutSerializingIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sender, source := net.Pipe()
		destination, receiver := net.Pipe()
		var connection proxiedConnection
		connection.delay.Store(int64(time.Second))
		go connection.copyWithDelay(t.Context(), destination, source)
		start := time.Now()
		for _, text := range []string{"a", "b", "c"} {
			if _, err := io.WriteString(sender, text); err != nil {
				t.Fatal(err)
			}
		}
		sender.Close()
		if received, err := io.ReadAll(receiver); err != nil || string(received) != "abc" || time.Since(start) != time.Second {
			t.Errorf("received %q and the error %v after %s; expected abc after 1s", received, err, time.Since(start))
		}
	})
}
