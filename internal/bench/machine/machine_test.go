package machine

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"ringlog/internal/client"
	"ringlog/internal/require"
)

func getSecond(second int64) time.Time { return time.Unix(second, 0) }

func newSeriesRecord(key string, valuesBySecond map[int64]float64) *Record {
	var samples []Sample
	for second, value := range valuesBySecond {
		samples = append(samples, Sample{getSecond(second), map[string]float64{key: value}})
	}
	return NewRecord("node-0", samples)
}

func TestRateInterpolatesAndSurvivesARestart(t *testing.T) {
	record := newSeriesRecord("count", map[int64]float64{0: 100, 10: 200, 20: 500, 30: 50})
	for seconds, expected := range map[[2]int64]float64{{0, 10}: 10, {2, 4}: 10, {5, 15}: 20, {20, 30}: 5, {0, 30}: 15, {30, 40}: 0} {
		require.Equal(t, expected, record.GetRate("count", Interval{getSecond(seconds[0]), getSecond(seconds[1])}))
	}
}

func TestStartsOmitAProcessThatIsReadyAgain(t *testing.T) {
	record := newSeriesRecord(readyProcessKey, map[int64]float64{110: 100, 150: 101, 203: 200})
	require.Equal(t, []Interval{{getSecond(100), getSecond(110)}, {getSecond(200), getSecond(203)}}, record.ListStarts())
}

const goroutineProfile = `goroutine profile: total 17
7 @ 0x1 0x2
#	0x1	ringlog/internal/peer.Call[...]+0x1a	/peer/call.go:1
#	0x1	ringlog/internal/tenant/propagation.(*Service).EnsureCurrent.func1+0x1a	/vote.go:1
#	0x1	ringlog/internal/api.(*server).handlePush.func1+0x1a	/push.go:1
#	0x2	net/http.serverHandler.ServeHTTP+0x8d	/server.go:1

3 @ 0x1 0x2
# labels: {"a":"b"}
#	0x1	ringlog/internal/quorum.systemEnvironment[...].Receive+0x1a	/environment.go:1
#	0x1	ringlog/internal/quorum.(*Client).listReadSet+0x1a	/list.go:1
#	0x1	ringlog/internal/query/plan.(*Query).Run+0x1a	/query.go:1
#	0x2	net/http.serverHandler.ServeHTTP+0x8d	/server.go:1

6 @ 0x1
#	0x1	ringlog/internal/write/ingester.(*Ingester).Run+0x1a	/ingester.go:1

1 @ 0x1 0x2
#	0x1	ringlog/internal/profiling.RegisterRoutes.func1+0x1a	/profiling.go:1
#	0x2	net/http.serverHandler.ServeHTTP+0x8d	/server.go:1
`

func TestWaitsAreTheMeanRequestsInTheirInnermostFunction(t *testing.T) {
	record := NewRecord("node-0", []Sample{{getSecond(1), countWaits(goroutineProfile)}, {getSecond(2), countWaits("")}})
	interval := Interval{getSecond(0), getSecond(3)}
	require.Equal(t, map[string]float64{"tenant/propagation.Service.EnsureCurrent": 3.5}, record.GetWaits(KindPush, interval))
	require.Equal(t, map[string]float64{"quorum.Client.listReadSet": 1.5}, record.GetWaits(KindQuery, interval))
}

func TestRecordIsReadableWhileItIsWritten(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("the machine's counters need /proc")
	}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(writer, CPUMetric, " 2\n", startTimeMetric, " 100\n", "lines{tenant=\"a\",zone=\"x\"} 3\nlines{tenant=\"b\",zone=\"x\"} 4\n")
	}))
	defer server.Close()
	path := filepath.Join(t.TempDir(), "node-7"+FileSuffix)
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error)
	go func() { result <- Watch(ctx, path, require.Value(client.New(client.Config{URL: server.URL})), true) }()
	var record *Record
	for record == nil || len(record.ListStarts()) == 0 || len(record.ListKeys("lines")) == 0 || len(record.ListKeys(cpuKey)) == 0 {
		time.Sleep(10 * time.Millisecond)
		var err error
		if record, err = ReadRecord(path); err != nil && !errors.Is(err, os.ErrNotExist) {
			t.Fatal(err)
		}
	}
	cancel()
	require.NoError(t, <-result)
	require.Equal(t, []string{"node", "lines", `lines{zone="x"}`}, append([]string{record.GetRole()}, record.ListKeys("lines")...))
	require.Equal(t, 7.0, record.GetValue("lines", time.Now()))
}
