package node

import (
	"context"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"ringlog/internal/bench/objstore/objstoretest"
	"ringlog/internal/bucket"
	"ringlog/internal/bucket/identity"
	"ringlog/internal/localcluster/clustertest"
	"ringlog/internal/require"
	"ringlog/internal/ring"
	"ringlog/internal/ring/ringtest"
	"ringlog/internal/slowtest"
	"ringlog/internal/version"
	"ringlog/internal/wait/waittest"
)

var ringVersionMetric = regexp.MustCompile(`(?m)^ringlog_ring_version [1-9]\d*$`)

// readRingVersionMetric returns "" while the node at address serves no ring.
func readRingVersionMetric(address string) string {
	response, err := http.Get("http://" + address + "/metrics")
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	return string(ringVersionMetric.Find(require.Value(io.ReadAll(response.Body))))
}

// The ring changes just before the registration applies, and then cannot be read for a while. The node's previous
// process may have acknowledged that version, so the node must not serve the one that it read before.
func TestT5NodeServesNoRingFromBeforeItsRegistration(t *testing.T) {
	slowtest.SkipIfShort(t)
	ctx, cancel := context.WithCancel(t.Context())
	credentialsFile := filepath.Join(t.TempDir(), "credentials")
	handler := objstoretest.NewHandler(t, credentialsFile)
	registrationArrived, ringChanged := make(chan struct{}), make(chan struct{})
	var hasRegistered, isRingUnreadable atomic.Bool
	var refusedReadCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPut && strings.Contains(request.URL.Path, "/ring/nodes/") && !hasRegistered.Swap(true) {
			close(registrationArrived)
			<-ringChanged
		}
		if isRingUnreadable.Load() && strings.HasSuffix(request.URL.Path, ring.Key) {
			refusedReadCount.Add(1)
			writer.WriteHeader(http.StatusInternalServerError)
			return
		}
		handler.ServeHTTP(writer, request)
	}))
	defer server.Close()

	config := Config{
		NodeID: "restarted", Zone: "zone", Roles: ring.AllRoles, DataDirectory: t.TempDir(),
		HTTPAddress: clustertest.FindFreeAddress(t), RPCAddress: clustertest.FindFreeAddress(t),
		BucketURL: bucket.FormatURL("logs", server.URL), BucketCredentialsFile: credentialsFile, IsLocalCluster: true,
		MemoryLimit: 4 << 30, Logger: slog.New(slog.DiscardHandler),
	}
	store := require.Value(bucket.Open(bucket.Config{URL: config.BucketURL, CredentialsFile: credentialsFile}))
	// The other nodes are unreachable, since the object store does not speak their protocol.
	peers := ringtest.NewNodes(3)
	for index := range peers {
		peers[index].RPCAddress = server.Listener.Addr().String()
	}
	state := ringtest.NewRing(t, peers).Clone()
	state.ClusterID = require.Value(identity.Load(ctx, store, "")).ID
	state.ClusterVersion = version.Supported.Min
	first := require.Value(ring.Write(ctx, store, ring.Stored{}, require.Value(ring.New(state))))

	exit := make(chan error, 1)
	go func() {
		exit <- Run(ctx, config)
		close(exit)
	}()
	defer func() {
		cancel()
		<-exit
	}()
	select {
	case <-registrationArrived:
	case err := <-exit:
		t.Fatalf("the node exited before its registration: %v", err)
	}
	require.Value(ring.Write(ctx, store, first, ringtest.Modify(t, first.Ring, func(*ring.State) {})))
	isRingUnreadable.Store(true)
	close(ringChanged)

	const minRefusedReadCount = 4
	var metric string
	waittest.WaitUntil(t, time.Minute, "the node serves a ring", func() bool {
		hasRetried := refusedReadCount.Load() >= minRefusedReadCount
		metric = readRingVersionMetric(config.HTTPAddress)
		isRingUnreadable.Store(!hasRetried)
		return metric != ""
	})
	isRingUnreadable.Store(false)
	if metric == "ringlog_ring_version 1" {
		t.Errorf("the node reports %q, expected version 2 or later", metric)
	}
}
