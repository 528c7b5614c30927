package distributor

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"ringlog/internal/memory"
	"ringlog/internal/ring"
	"ringlog/internal/ring/ringtest"
	"ringlog/internal/status"
	"ringlog/internal/transport/transporttest"
	"ringlog/internal/wait"
)

// exhaustBodyMemory reserves all memory for bodies, and releases it after duration.
func exhaustBodyMemory(manager *memory.Manager, duration time.Duration) {
	for index, size := 0, int64(1<<30); size > 0; index++ {
		if reservation, isGranted := manager.TryReserve(memory.Request{Class: memory.PushBody, Tenant: fmt.Sprint(index), Bytes: size}); isGranted {
			time.AfterFunc(duration, reservation.Release)
		} else {
			size /= 2
		}
	}
}

func TestPushIsAnsweredWithinItsTimeout(t *testing.T) {
	const largeBytes = 16 << 20
	for name, test := range map[string]struct {
		bodyBytes                                int
		memoryWaitTime, appendTime, expectedTime time.Duration
		lacksQuorum                              bool
		expectedError                            error
	}{
		"stalled append":        {appendTime: time.Hour, expectedTime: pushTimeout, expectedError: context.DeadlineExceeded},
		"no memory":             {memoryWaitTime: time.Minute, expectedTime: smallBodyMemoryTimeout, expectedError: context.DeadlineExceeded},
		"both":                  {0, 2 * time.Second, time.Hour, pushTimeout, false, context.DeadlineExceeded},
		"large and slow":        {largeBytes, 6 * time.Second, 5 * time.Second, 11 * time.Second, false, nil},
		"large, with no quorum": {largeBytes, 6 * time.Second, 5 * time.Second, maxPushTimeout, true, errNoQuorum},
	} {
		c := startCluster(t, 3)
		c.interceptAppend = func(ctx context.Context, _ appendAttempt) error {
			wait.Sleep(ctx, test.appendTime)
			return ctx.Err()
		}
		r := ringtest.NewRing(t, ringtest.NewNodes(3))
		if test.lacksQuorum {
			r.Nodes = r.Nodes[:1] // A replica that the ring lacks is unreachable.
		}
		config := c.nodes[r.Nodes[0].ID].config
		config.Server, _ = transporttest.Start(t, config.NodeID)
		config.Rings, config.Registerer, config.Scheduler = ring.NewStaticProvider(r), prometheus.NewRegistry(), nil
		synctest.Test(t, func(t *testing.T) {
			if test.memoryWaitTime > 0 {
				exhaustBodyMemory(config.Memory, test.memoryWaitTime)
			}
			start := time.Now()
			body := fmt.Appendf(nil, `{"streams":[{"stream":{"app":"web"},"values":[["%d","line"]]}]%s}`, start.UnixNano(), strings.Repeat(" ", test.bodyBytes))
			distributor := New(config)
			distributor.refreshTimeout = 0
			_, err := distributor.Push(t.Context(), newRequest(body))
			isRetryable := err == nil || status.GetCode(err) == status.Unavailable
			if !errors.Is(err, test.expectedError) || !isRetryable || time.Since(start) != test.expectedTime {
				t.Errorf("%s: expected %v after %s, actual %v after %s", name, test.expectedError, test.expectedTime, err, time.Since(start))
			}
			time.Sleep(test.memoryWaitTime)
		})
	}
}
