package httpserver

import (
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"ringlog/internal/require"
)

func TestRequestSoonAfterAPauseIsDatedByItsStart(t *testing.T) {
	var monitor pauseMonitor
	for _, step := range []struct{ nowMillis, expectedMillis int }{
		{500, 500}, {1500, 1500},
		{9000, 1500}, {10000, 1500},
		{20000, 1500}, // A request of the first pause may still have been waiting when this one began.
		{21000, 1500}, {22000, 22000},
		{30000, 22000},
	} {
		now, expected := time.Duration(step.nowMillis)*time.Millisecond, time.Duration(step.expectedMillis)*time.Millisecond
		if actual := monitor.getEarliestArrival(now, now); actual != expected {
			t.Errorf("at %s: expected the arrival %s, actual %s", now, expected, actual)
		}
	}
}

func TestRequestWithRecentDataMayHaveArrivedInAPause(t *testing.T) {
	t.Parallel()
	listener, err := Listen(ListenConfig{Address: "127.0.0.1:0", MemoryLimit: 1 << 30, Logger: discardLogger})
	require.NoError(t, err)
	pauseStart, arrivals := getUptime()-time.Hour, make(chan time.Time, 1)
	go func() {
		_ = Serve(t.Context(), listener, http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			monitor := &listener.(*limitedListener).pauses
			monitor.mutex.Lock()
			monitor.lastProbe, monitor.pauseEnd = pauseStart, 0
			monitor.mutex.Unlock()
			arrivals <- GetEarliestArrival(request.Context())
		}), discardLogger)
	}()
	socket, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer socket.Close()
	_, err = io.WriteString(socket, "POST / HTTP/1.1\r\nHost: test\r\nContent-Length: 2\r\n\r\nx")
	require.NoError(t, err)
	if arrival := (<-arrivals).Sub(processStart); arrival != pauseStart {
		t.Errorf("expected the arrival at the uptime %s, actual %s", pauseStart, arrival)
	}
}
