package localcluster_test

import (
	"context"
	"net"
	"runtime"
	"strconv"
	"sync"
	"testing"

	"ringlog/internal/localcluster"
	"ringlog/internal/localcluster/clustertest"
	"ringlog/internal/require"
)

// A child process can inherit the socket of a check, and hold it after the check has returned.
func TestSocketOfAPortCheckDoesNotBlockAListener(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux lets a listener share its address with a bound socket")
	}
	port, err := clustertest.FindFreeBasePort(0)
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	var checker sync.WaitGroup
	defer checker.Wait()
	defer cancel()
	checker.Go(func() {
		for ctx.Err() == nil {
			_ = localcluster.CheckPorts(port, 0) // It fails while the listener is open.
		}
	})
	for range 5000 {
		listener, err := net.Listen("tcp", "127.0.0.1:"+strconv.Itoa(port))
		require.NoError(t, err)
		listener.Close()
	}
}

func TestCheckPortsRefusesAPortWithAListener(t *testing.T) {
	port, err := clustertest.FindFreeBasePort(1)
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:"+strconv.Itoa(port+2))
	require.NoError(t, err)
	defer listener.Close()
	if localcluster.CheckPorts(port, 1) == nil {
		t.Errorf("CheckPorts accepted port %d, which has a listener", port+2)
	}
}
