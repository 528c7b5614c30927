package api

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"ringlog/internal/peer"
	"ringlog/internal/quorum"
	"ringlog/internal/ring"
	"ringlog/internal/ring/ringtest"
	"ringlog/internal/status"
	"ringlog/internal/tenant"
	"ringlog/internal/transport/transporttest"
	"ringlog/internal/write/distributor"
)

// inputFixture is the API over a distributor that counts the entries instead of storing them. It refuses the tenants
// "suspended", "limited" and "unavailable".
type inputFixture struct {
	handler    http.Handler
	registry   *prometheus.Registry
	entryCount atomic.Int64
}

func (f *inputFixture) Append(_ context.Context, _ *ring.Ring, _ ring.Partition, record quorum.Record) error {
	f.entryCount.Add(record.EntryCount)
	return nil
}

func newInputFixture(t *testing.T) *inputFixture {
	fixture, nodes := &inputFixture{registry: prometheus.NewRegistry()}, ringtest.NewNodes(3)
	rpcServer, rpcClient := transporttest.Start(t, nodes[0].ID)
	for index := range nodes {
		nodes[index].RPCAddress = rpcServer.GetAddress()
	}
	refusals := map[string]error{
		"suspended":   status.Errorf(status.PermissionDenied, "the tenant is suspended"),
		"limited":     status.Errorf(status.RateLimited, "the tenant is over its rate"),
		"unavailable": status.Errorf(status.Unavailable, "no quorum"),
	}
	fixture.handler = NewHandler(Config{
		Access: Access{Mode: tenant.AuthHeader, VerifyToken: verifyTestToken, CheckTenantActive: func(id string) error { return refusals[id] }},
		Logger: slog.New(slog.DiscardHandler), Registry: fixture.registry,
		Distributor: distributor.New(distributor.Config{
			NodeID: nodes[0].ID, Rings: ring.NewStaticProvider(ringtest.NewRing(t, nodes)), Server: rpcServer, Client: rpcClient,
			Appender: fixture, GetLimits: func(string) tenant.Limits { return tenant.DefaultLimits }, Peers: peer.NewNodes(rpcClient.IsHealthy),
		}),
	})
	return fixture
}

// sendRequest sends body to target, which is "METHOD PATH", with pairs of a header's name and value.
func (f *inputFixture) sendRequest(target, body string, headers ...string) (response *httptest.ResponseRecorder, entryCount int64) {
	method, path, _ := strings.Cut(target, " ")
	request, response := httptest.NewRequest(method, path, strings.NewReader(body)), httptest.NewRecorder()
	for ; len(headers) > 0; headers = headers[2:] {
		request.Header.Set(headers[0], headers[1])
	}
	f.handler.ServeHTTP(response, request)
	return response, f.entryCount.Swap(0)
}
