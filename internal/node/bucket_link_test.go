package node

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/bench/objstore/objstoretest"
	"ringlog/internal/bucket"
	"ringlog/internal/knownbug"
	"ringlog/internal/model"
	"ringlog/internal/require"
	"ringlog/internal/ring"
	"ringlog/internal/ring/ringtest"
	"ringlog/internal/transport"
	"ringlog/internal/wait"
)

func TestOnlyAMinorityWithoutTheBucketIsUnready(t *testing.T) {
	nodes := ringtest.NewNodes(9)
	for name, test := range map[string]struct {
		// isStalled selects the nodes whose reads take stallDuration, if they begin within outageDuration.
		isStalled                     func(ring.Node) bool
		stallDuration, outageDuration time.Duration
		expectsUnready                bool
	}{
		"one node":         {func(node ring.Node) bool { return node.ID == nodes[0].ID }, time.Hour, time.Hour, true},
		"one zone":         {func(node ring.Node) bool { return node.Zone == nodes[0].Zone }, time.Hour, time.Hour, true},
		"two zones":        {func(node ring.Node) bool { return node.Zone != nodes[0].Zone }, time.Hour, time.Hour, false},
		"outage":           {func(ring.Node) bool { return true }, time.Hour, time.Hour, false},
		"end of an outage": {func(ring.Node) bool { return true }, time.Hour, time.Second, false},
		"slow link":        {func(node ring.Node) bool { return node.ID == nodes[0].ID }, 3 * time.Second, time.Hour, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			for _, self := range nodes {
				startTime := time.Now()
				isCut := isBucketLinkCut(t.Context(), selectProbedNodes(nodes, self, func(model.Peer) bool { return true }), self, func(ctx context.Context, node ring.Node) error {
					if test.isStalled(node) && time.Since(startTime) < test.outageDuration {
						wait.Sleep(ctx, test.stallDuration)
					}
					return ctx.Err()
				})
				if expected := test.expectsUnready && test.isStalled(self); isCut != expected {
					t.Errorf("%s: isBucketLinkCut of %s is %t, expected %t", name, self.ID, isCut, expected)
				}
			}
		})
	}
}

var errInjectedProbe = errors.New("injected probe failure")

// detectCutLink runs one check of cutNodes[0]. Neither cutNodes nor deadNodes can read the bucket.
func detectCutLink(t *testing.T, nodes, cutNodes, deadNodes []ring.Node) bool {
	containsID := func(nodes []ring.Node, id model.NodeID) bool {
		return slices.ContainsFunc(nodes, func(node ring.Node) bool { return node.ID == id })
	}
	probedNodes := selectProbedNodes(nodes, cutNodes[0], func(peer model.Peer) bool { return !containsID(deadNodes, peer.ID) })
	return isBucketLinkCut(t.Context(), probedNodes, cutNodes[0], func(_ context.Context, node ring.Node) error {
		if containsID(cutNodes, node.ID) || containsID(deadNodes, node.ID) {
			return errInjectedProbe
		}
		return nil
	})
}

func TestNodeWithoutTheBucketIsUnreadyOnlyIfNodesWithItsRolesRemain(t *testing.T) {
	for distributorCount := 1; distributorCount <= 3; distributorCount++ {
		nodes := ringtest.NewNodes(3 + distributorCount)
		distributors := nodes[3:]
		for index := range distributors {
			distributors[index].Roles = ring.RoleDistributor
		}
		require.Equal(t, false, detectCutLink(t, nodes, distributors, nil))
		require.Equal(t, distributorCount > 1, detectCutLink(t, nodes, distributors[:1], nil))
	}
}

func TestOnlyCompactorWithoutTheBucketIsUnready(t *testing.T) {
	nodes := ringtest.NewNodes(3)
	for index := range nodes {
		nodes[index].Roles = ring.AllRoles &^ ring.RoleCompactor
	}
	nodes[0].Roles = ring.AllRoles
	require.Equal(t, true, detectCutLink(t, nodes, nodes[:1], nil))
}

func TestNodeWithoutTheBucketIsUnreadyBesideADeadPeer(t *testing.T) {
	for _, nodeCount := range []int{4, 6, 9} {
		nodes := ringtest.NewNodes(nodeCount)
		for _, self := range nodes {
			for _, dead := range nodes {
				hasOtherZones := slices.ContainsFunc(nodes, func(node ring.Node) bool {
					return node.ID != self.ID && node.ID != dead.ID && (node.Zone == self.Zone || node.Zone == dead.Zone)
				})
				if dead.ID != self.ID && hasOtherZones && !detectCutLink(t, nodes, []ring.Node{self}, []ring.Node{dead}) {
					t.Errorf("of %d nodes, %s is ready while %s is dead", nodeCount, self.ID, dead.ID)
				}
			}
		}
	}
}

func TestNodeWithoutTheBucketIsUnreadyBesideADeadPeerOfThreeNodes(t *testing.T) {
	nodes := ringtest.NewNodes(3)
	knownbug.Expect(t, "A node without the bucket can stay ready", "the node is ready, although", func() error {
		if !detectCutLink(t, nodes, nodes[:1], nodes[1:2]) {
			return errors.New("the node is ready, although its live peer can read the bucket")
		}
		return nil
	})
}

func TestBucketThatFailsAFractionOfAllRequestsMakesNoNodeUnready(t *testing.T) {
	nodes := ringtest.NewNodes(3)
	var mutex sync.Mutex
	for _, failureRate := range []float64{0.05, 0.15, 0.33, 0.7, 0.85} {
		for seed := range uint64(200) {
			// One generator for each node makes the result independent of the order of the goroutines.
			generators := map[model.NodeID]*rand.Rand{}
			for index, node := range nodes {
				generators[node.ID] = rand.New(rand.NewPCG(seed, uint64(index)))
			}
			if isBucketLinkCut(t.Context(), nodes, nodes[0], func(_ context.Context, node ring.Node) error {
				mutex.Lock()
				defer mutex.Unlock()
				if generators[node.ID].Float64() < failureRate {
					return errInjectedProbe
				}
				return nil
			}) {
				t.Fatalf("a failure rate of %g makes a node unready", failureRate)
			}
		}
	}
}

func TestNodeWithoutOneEndpointOfTheBucketIsUnready(t *testing.T) {
	t.Parallel()
	nodes, logger := ringtest.NewNodes(3), slog.New(slog.DiscardHandler)
	credentialsFile := filepath.Join(t.TempDir(), "credentials")
	store := objstoretest.NewHandler(t, credentialsFile)
	var cluster []*services
	var isRefused [3][2]atomic.Bool // By node and endpoint.
	for index, node := range nodes {
		var urls []string
		for endpoint := range isRefused[index] {
			proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if isRefused[index][endpoint].Load() {
					writer.WriteHeader(http.StatusForbidden)
					return
				}
				store.ServeHTTP(writer, request)
			}))
			t.Cleanup(proxy.Close)
			urls = append(urls, proxy.URL)
		}
		server := require.Value(transport.Listen(transport.ServerConfig{ClusterID: "test", NodeID: node.ID, ListenAddress: "127.0.0.1:0", Logger: logger}))
		t.Cleanup(server.Close)
		nodes[index].RPCAddress = server.GetAddress()
		s := &services{
			identity: nodes[index],
			client:   transport.NewClient(transport.ClientConfig{ClusterID: "test", Local: server, Logger: logger}),
			bucket:   require.Value(bucket.Open(bucket.Config{URL: bucket.FormatURL("logs", urls[0]) + "&endpoint=" + urls[1], CredentialsFile: credentialsFile})),
		}
		t.Cleanup(s.client.Close)
		s.registerProbeObjectMethod(server)
		go func() { _ = server.Run(t.Context()) }() // It ends with the test.
		cluster = append(cluster, s)
	}
	lacksLink := func() bool { return cluster[0].lacksBucketLink(t.Context(), nodes, true) }
	isRefused[0][1].Store(true)
	// A stall of the machine can fail a peer's probe.
	for deadline := time.Now().Add(30 * time.Second); !lacksLink(); {
		if time.Now().After(deadline) {
			t.Fatal("the node is ready, although only it cannot read the second endpoint")
		}
	}
	isRefused[1][1].Store(true)
	isRefused[2][1].Store(true)
	require.Equal(t, false, lacksLink())
}
