package distributor

import (
	"context"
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

func TestWaitForMemoryShortensOnlyAPushWithoutAQuorum(t *testing.T) {
	const memoryWaitTime, appendTime = 6 * time.Second, 5 * time.Second
	for _, hasQuorum := range []bool{false, true} {
		c := startCluster(t, 3)
		c.interceptAppend = func(ctx context.Context, _ appendAttempt) error {
			wait.Sleep(ctx, appendTime)
			return ctx.Err()
		}
		r := ringtest.NewRing(t, ringtest.NewNodes(3))
		if !hasQuorum {
			r.Nodes = r.Nodes[:1] // A replica that the ring lacks is unreachable.
		}
		config := c.nodes[r.Nodes[0].ID].config
		config.Server, _ = transporttest.Start(t, config.NodeID)
		config.Rings, config.Registerer, config.Scheduler = ring.NewStaticProvider(r), prometheus.NewRegistry(), nil
		synctest.Test(t, func(t *testing.T) {
			exhaustBodyMemory(config.Memory, memoryWaitTime)
			start := time.Now()
			body := fmt.Appendf(nil, `{"streams":[{"stream":{"app":"web"},"values":[["%d","line"]]}]}`, start.UnixNano())
			_, err := New(config).Push(t.Context(), newRequest(body))
			if hasQuorum {
				checkNoError(t, err)
				checkEqual(t, memoryWaitTime+appendTime, time.Since(start))
				return
			}
			checkCode(t, status.Unavailable, err)
			checkEqual(t, true, strings.Contains(err.Error(), errNoQuorum.Error()))
			checkEqual(t, pushTimeout, time.Since(start))
		})
	}
}
