package api

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"ringlog/internal/clock"
	"ringlog/internal/peer"
	"ringlog/internal/quorum"
	"ringlog/internal/ring"
	"ringlog/internal/ring/ringtest"
	"ringlog/internal/tenant"
	"ringlog/internal/transport/transporttest"
	"ringlog/internal/write/distributor"
)

// trialClock is always at the start of a trial of batching.
type trialClock struct{ clock.Source }

func (trialClock) Now() time.Time { return time.Now().Truncate(time.Minute) }

type recordCollector struct{ records []quorum.Record }

func (c *recordCollector) Append(_ context.Context, _ *ring.Ring, _ ring.Partition, record quorum.Record) error {
	c.records = append(c.records, record)
	return nil
}

func TestHeldPushIsAuthorizedByTheCurrentSettings(t *testing.T) {
	nodes, appender := ringtest.NewNodes(3), new(recordCollector)
	rpcServer, rpcClient := transporttest.Start(t, nodes[0].ID)
	for index := range nodes {
		nodes[index].RPCAddress = rpcServer.GetAddress()
	}
	pushes := distributor.New(distributor.Config{
		NodeID: nodes[0].ID, Rings: ring.NewStaticProvider(ringtest.NewRing(t, nodes)), Server: rpcServer, Client: rpcClient,
		Appender: appender, GetLimits: func(string) tenant.Limits { return tenant.DefaultLimits },
		Peers: peer.NewNodes(rpcClient.IsHealthy), Clock: trialClock{clock.System},
	})
	// A trial needs a concurrent push.
	_, end := pushes.WaitForBatch(&distributor.Request{Tenant: "other", ContentLength: -1}, nil)
	defer end()

	localMode, confirmedMode := tenant.AuthHeader, tenant.AuthHeader
	handler := NewHandler(Config{
		Logger: slog.New(slog.DiscardHandler), Registry: prometheus.NewRegistry(), Distributor: pushes, Access: Access{
			Mode: tenant.AuthHeader, GetClusterMode: func() tenant.AuthMode { return localMode },
			EnsureCurrentSettings: func(context.Context) error {
				localMode = confirmedMode
				return nil
			},
		}})
	for _, expectedStatus := range []int{http.StatusNoContent, http.StatusUnauthorized} {
		body := fmt.Sprintf(`{"streams":[{"stream":{"app":"a"},"values":[["%d","line"]]}]}`, time.Now().UnixNano())
		request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, lokiPrefix+"/push", strings.NewReader(body))
		request.Header.Set("Content-Type", "application/json")
		response := httptest.NewRecorder()
		handler.ServeHTTP(response, request)
		if response.Code != expectedStatus || len(appender.records) != 1 || appender.records[0].Batching == quorum.NotBatched {
			t.Fatalf("expected status %d and one batched record in all, actual %d and %+v", expectedStatus, response.Code, appender.records)
		}
		confirmedMode = tenant.AuthToken
	}
}
